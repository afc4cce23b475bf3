# The metrics showed restricted names to any client

Found by an independent model tester.

**Symptom.** With `--admin` on the client port, `/metrics` had the series of restricted names and of names under embargo.

**Cause.** Every fetched name became a label.

**Fix.** On the client port, a name has series only if an anonymous listing of `/` shows it. A separate admin port keeps all names.

**Tests.** `metrics_list_restricted_names`.
