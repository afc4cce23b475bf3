# A failed lookup makes a scheduled switch exit 2

Case `failed_dns_makes_scheduled_switch_exit_2`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** `channel set --at-release` exits 2 and asks for another `--origin` if the second origin's lookup fails temporarily. `publish` exits 3.

**Cause.** The command only prefers two resolved origins, so the operation later sees one, and reports an invalid argument.

**Fix.** Open.

**Cost.** None.

**Tests.** The case, which is expected to fail.
