# `mirror` kept a damaged object

Found by an independent model tester.

**Symptom.** Beside a flipped bit, each run exited 0 and each fetch 3.

**Cause.** A run compared only sizes.

**Fix.** Each run compares up to 1 GiB of random objects with the signed hashes, and copies a damaged one again.

**Tests.** `test_damaged_object_is_copied_again` and `mirror_keeps_damaged_object`.
