# A late router ignores the channel of a network that has started again

Found by an independent model tester. Test: the case `emptied_origins_keep_old_channel_target`.

**Symptom.** After an acknowledged `channel set`, the router served the old target.

**Cause.** Emptied stores start at epoch 0, and a router drops only records of an earlier epoch.

**Fix.** A voting origin raises its epoch when a read quorum confirms that a report outnumbers its record, and before the first change of a name that only a router has. Starting every network at the clock's epoch would have changed the channel versions of all new networks. If the router returns only after that change, a console that has seen the higher version needs one more `channel set`.
