# A repeated lookup made an update download over its backup path

An independent model tester (check of mixed fixes) found `isolated_lookup_downloads_over_backup_path`, a regression of the fix for
[lookups at isolated routers](../transfers/isolated-restart-during-scan-skips-rollback-delta.md). Behind a router that had the version cached but no uplink, 8 of 16 MB came over the metered backup path.

**Cause.** The lookup of a rollback delta that does not exist opened all paths for 3 s, although it ended after one round trip.

**Fix.** A repeated lookup without a record closes the backup paths again. With a record they stay open for that time, because the isolated router may lack the delta.

**Cost.** Each further lookup behind that router opens them again.

**Test.** The case.
