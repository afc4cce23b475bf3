# An empty `--inventory` was ignored

Case `empty_inventory_path_is_ignored`, found by an independent model tester (operator's tools).

**Symptom.** With an unset shell variable, `prefetch --all` exited 0 without the check.

**Cause.** An empty path meant no option.

**Fix.** It exits 2.

**Cost.** None.

**Tests.** The case.
