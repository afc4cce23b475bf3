# A failed lookup makes a scheduled switch exit 2

Case `failed_dns_makes_scheduled_switch_exit_2`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** `channel set --at-release` exits 2 and asks for another `--origin` if the second origin's lookup fails temporarily. `publish` exits 3.

**Cause.** The command only prefers two resolved origins, so the operation later sees one, and reports an invalid argument.

**Fix.** The operation knows how many addresses the caller has given, and reports an invalid argument only for fewer than two. Requiring two resolved addresses
would be simpler, but a switch to a public target needs only one.

**Cost.** None.

**Tests.** The case.
