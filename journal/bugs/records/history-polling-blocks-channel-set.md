# Polling `channel history` starved a rollback

Case: `history_polling_blocks_channel_set`. Found by an independent model tester (field).

Each poll was a ballot that preempted the distant writer, which exited 3 after its timeout. Lookups are now reads; see
[channel-history-commits-killed-change.md](channel-history-commits-killed-change.md), also for the cost. Changes of different channels with one target no longer preempt each other either. The case is the test.
