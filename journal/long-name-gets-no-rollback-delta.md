# Long names get no rollback delta

An independent model tester (operator) found it. The case `long_name_gets_no_rollback_delta` is an expected failure; this bug is open.

`publish --base` accepts names of up to about 430 bytes, but the names of rollback deltas and waypoint records are up to 37 bytes longer than those of aliases. A rollback to such a base uses frames.
Released consoles derive those names, so they cannot be shortened without a new format.

We first refused a new name of more than 398 bytes with `--base`. That broke publishes that the manual allows, so we undid it. The warning now names the cause; it used to advise a repeat that could not help.
