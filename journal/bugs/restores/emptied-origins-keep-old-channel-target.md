# A late router ignores the channel of a network that has started again

Found by an independent model tester. Test: the case `emptied_origins_keep_old_channel_target`.

**Symptom.** After an acknowledged `channel set`, the router served the old target.

**Cause.** Emptied stores start at epoch 0, and a router drops only records of an earlier epoch.

**Fix.** A voting origin raises its epoch when a read quorum confirms that a report outnumbers its record. Starting every network at the clock's epoch would have changed the channel versions of all new networks. A console that has seen the higher version needs one more `channel set`.
