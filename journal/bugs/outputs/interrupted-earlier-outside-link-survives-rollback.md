# Open: an earlier release's link out of the output survives a rollback

Case `interrupted_earlier_outside_link_survives_rollback`, found by a model developer, as a limit of [an earlier fix](interrupted-earlier-link-redirects-rollback.md).

**Symptom.** `3e2d03f` is killed after it has replaced a directory with a published link to a directory outside the output. The fetch of the previous version exits 0, keeps the link, and writes the
directory's files into its target. The directory was empty, or its entries sort after all paths of the interrupted version.

**Cause.** State format 1 records no types for the interrupted version, so `find_format1_links` infers a published link from the obsolete paths below it. An empty directory has none, and those that sort last
cannot be told from paths of the version. The link then counts as a directory that the player has moved.

**Fix.** None was attempted.

**Cost.** None.

**Tests.** The case, which is expected to fail. It covers both kinds of directory.
