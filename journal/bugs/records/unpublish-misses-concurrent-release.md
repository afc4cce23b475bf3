# `unpublish` withdrew a target that was released during the command

Case: `unpublish_misses_concurrent_release`. Found by an independent model tester that reviewed [the check of the channels](unpublish-misses-concurrent-channel-set.md).

`unpublish` checked each channel once. A channel that only needed a warning under embargo became live before the vote, and lost its target without `--force`.
The command now checks all channels again if its vote shows that the embargo has ended. The case is the test.
