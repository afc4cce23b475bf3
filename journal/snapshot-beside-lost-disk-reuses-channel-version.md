# Channel versions go back after an unmarked snapshot and a lost disk

Found by an independent model tester (a check of the first fix). Case: `snapshot_beside_lost_disk_reuses_channel_version`.

## Symptom

Of three origins, one returned to an unmarked snapshot and one lost its disk. Channel versions restarted below those that a console had seen, so it refused every new target.

## Cause

The condition for a new epoch counts the snapshot as an intact store. The manual had dropped the step that marks it.

## Fix

Open. The manual again tells the operator to mark every snapshot, which avoids it.

## Rejected options and wrong guesses

Deducting the possible snapshots while any store is lost passed the case, but failed `ChannelTest.VersionsStayConsecutiveWhileAReadQuorumOfStoresIsIntact`: a reboot beside a
disk replacement would start an epoch too. Not tried: treating a store as restored if a witness with its fingerprint names a later marker.

## Tests

The case, as an expected failure.
