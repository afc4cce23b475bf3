# A regression: a short silence ended the confirmation for good

Case `short_outage_drops_confirmation`, found by an independent model tester (review of the fixes).

**Symptom.** After a router pause of 0.8 s, a fetch reported `confirmed_by_origins` false although all origins were up.

**Cause.** The [fix for pauses](resume-commits-superseded-version.md) erased the confirmation when its face fell silent. The session survived, so no
new answer came.

**Fix.** The confirmation is kept, and counts while a path that has confirmed is up.

**Cost.** None.

**Tests.** The case.
