# Versions that an earlier release had published twice lost their deltas

A model developer found it while checking `republished_version_loses_chain_repair` and `cancelled_version_keeps_rollback_delta` against data of release `968c958`.

A repeated publish without `--base` of that release renewed the timestamp of the version, but not that of its deltas. After the upgrade, `unpublish` neither repaired the chain nor removed the deltas of a cancelled version.

The `bases` record still has the earlier timestamp, so the deltas with either one now belong to the version. The fix has no cost.

Test: `PublishLibraryTest.DeltasOfAVersionWithARenewedTimestampAreFoundThroughItsBasesRecord`.
