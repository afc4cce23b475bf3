# Long names got no rollback delta

An independent model tester (operator) found it. The case is `long_name_gets_no_rollback_delta`.

`publish --base` accepts names of up to about 430 bytes, but the names of rollback deltas and waypoint records are up to 37 bytes longer than those of aliases, and exceeded the limit of 512. A rollback to such a base used frames.

We first refused a new name of more than 398 bytes with `--base`. That broke publishes that the manual allows, so we undid it. We then took the names for fixed, because released consoles derive them. But those
consoles skip a name that is too long, so the format of just these names was free. They now end at byte 512, as long as 8 digits of the digest remain. The key of the delta still depends on the whole digest.

A shorter name is easier to guess: 8 digits take about 2 billion lookups, which would show that a successor exists. Fewer digits are too few, so bases of more than 428 bytes still get a warning instead of a delta, and those of more than 422 no route record.
A console of release `968c958` uses frames, as before.

Tests: the case, `Name.DigestIsTruncatedOnlyAtTheSizeLimit` and `test_versions_with_long_names_have_rollback_deltas_that_go_with_them`.
