# Long names got no rollback delta

An independent model tester (operator) found it. The case, which is also the test, is `long_name_gets_no_rollback_delta`.

`publish --base` accepted names of 400 to 430 bytes, and warned that a repeat would add the missing rollback delta, which it never could. It checked only the length of the aliases, and the names of deltas and waypoint records are up to 37 bytes longer.
Released consoles derive those names, so they cannot be shortened.

A new name with `--base` now has a limit of 398 bytes, and exits 2 before the upload. A published one can still be repeated. For a longer base, the warning names the cause. The cost is 32 bytes of the limit.
