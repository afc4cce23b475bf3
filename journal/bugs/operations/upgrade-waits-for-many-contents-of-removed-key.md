# An upgrade waited for many contents that nobody supplies

Case `upgrade_waits_for_many_contents_of_removed_key`, found by an independent model tester (review of the fixes).

**Symptom.** With 40 small names of a removed key, the first upgraded origin was not ready after 85 s.

**Cause.** A gap in [the fix for one content](../stores/upgrade-waits-for-content-of-removed-key.md). Each refusal takes a second, two jobs ran at once, and the
retries of refused jobs took the slots before later names had a first attempt.

**Fix.** A refused job waits while another has had no attempt. That alone left 4 of 40 after 20 s, so such jobs now have four of the eight slots. The
origin is ready after 11 s.

**Cost.** That origin still needs a second per four such contents.

**Tests.** The case.
