# Open: a link of an earlier release's interrupted commit redirects a rollback

Case `interrupted_earlier_link_redirects_rollback`, found by an independent model tester (review of the fixes).

**Symptom.** `3e2d03f` was killed after it had replaced a directory with a link. The fetch of the previous version exits 0, keeps the link, and writes that directory's files into its target.
In the case `interrupted_earlier_dangling_link_blocks_rollback`, a dangling link or a link to a directory makes the rollback exit 6.

**Cause.** State format 1 records no types for the interrupted version, so the link counts as a directory that the player has moved.

**Fix.** Open, and not attempted. The disk alone does not tell the two apart, and a wrong guess cuts off the player's moved directory. A link whose target is another
directory of the output is probably published; that rule is untried.

**Cost.** None.

**Tests.** The two cases, which are expected to fail.
