# An origin reported itself as an unusable neighbor

Found by an independent model tester, with real processes.

**Symptom.** With the shipped `origin.toml`, the dashboard showed one on every healthy origin.

**Cause.** The face to the own address had a series.

**Fix.** It has none.

**Tests.** The case `origin_reports_itself_as_unusable_neighbor`.
