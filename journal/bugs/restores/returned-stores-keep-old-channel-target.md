# Stores that return after a recovery on empty volumes cannot change a channel

Found by an independent model tester. Test: the case `returned_stores_keep_old_channel_target`.

**Symptom.** `channel set` exited 0, but the router kept the old target.

**Cause.** The routers had records of a later epoch than the stores.

**Fix.** As for [emptied stores](emptied-origins-keep-old-channel-target.md). A promise of the current run also had to rise with the epoch.
