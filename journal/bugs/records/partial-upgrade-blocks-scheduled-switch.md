# A rolling upgrade blocked a scheduled switch

Case: `partial_upgrade_blocks_scheduled_switch`. Found by an independent model tester that reviewed [the reservation](scheduled-switch-shares-channel-version.md), which caused it.

**Cause.** The switch waited for a read quorum of origins that had confirmed their copy, and an origin of an earlier release never answers.

**Fix.** An origin that has ignored its copy for 2 s counts too, if its log has the release and no vote.

**Cost.** Such an origin reserves nothing, so a version can still be shared until all origins are upgraded. The case is the test.
