# `publish` replaced a channel that had only a scheduled switch

Case: `publish_replaces_scheduled_channel`. Found by an independent model tester (history).

The cause is that of [unpublish-of-scheduled-channel-exits-not-found.md](unpublish-of-scheduled-channel-exits-not-found.md). `publish` reads the same report, and exits 7. The case is the test.
