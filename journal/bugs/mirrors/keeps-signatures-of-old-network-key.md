# `mirror` kept the signatures of an old network key

Found by an independent model tester.

**Symptom.** After a rotation, consoles with only the new key refused the records for up to 3 hours.

**Cause.** A stored record counted as current under any key of `--trust`.

**Fix.** It counts only under the network key of the run's identity.

**Tests.** `mirror_keeps_signatures_of_old_network_key`.
