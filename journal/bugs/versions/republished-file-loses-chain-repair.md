# A file that was published again under embargo lost its chain repair

An independent model tester (a review of late fixes) found this regression of [the fix for two names of one file](cancelled-name-with-other-bases-removes-rollback-delta.md). The case is `republished_file_loses_chain_repair`.

A single file was unpublished, published again under embargo and released. Its next `unpublish` added no delta and did not warn, so an update took 3.2 MB instead of 7 kB. The publish had restored the timestamp of the surviving
rollback delta although no version had it any more, so the new version had no known base. We had taken that for a rare cost of two names, but one name suffices.

The timestamp is now restored only for a public version that is listed. As in release `968c958`, a cancellation of the new version then removes the delta of the withdrawn one.

Test: the case.
