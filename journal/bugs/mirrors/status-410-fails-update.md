# Status 410 for an optional content failed an update

Found by an independent model tester.

**Symptom.** The fetch exited 3, while status 404 let it continue without that content.

**Cause.** Only 403 and 404 meant a missing file.

**Fix.** 410 does too. Statuses 401 and 502 remain errors that a fetch repeats.

**Tests.** `status_410_for_optional_content_fails_update`.
