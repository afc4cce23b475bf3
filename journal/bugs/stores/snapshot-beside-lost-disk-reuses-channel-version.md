# Channel versions go back after an unmarked snapshot and a lost disk

Found by an independent model tester (a check of the first fix). Case: `snapshot_beside_lost_disk_reuses_channel_version`.

## Symptom

Of three origins, one returned to an unmarked snapshot and one lost its disk. Channel versions restarted below those that a console had seen, so it refused every new target.

## Cause

The condition for a new epoch counts the snapshot as an intact store. The manual had dropped the step that marks it.

## Fix

- The condition counts only reliable stores, as the condition for catching up does. This covers a snapshot after a reboot.
- The witness has the serial number of the marker. A store of the same fingerprint with a lower one has gone back, and counts as restored. Without a reboot, this
  also covers snapshots of any number of origins.

## Cost

Sequence numbers also skip ahead if one of three origins reboots while another loses its disk. No client depends on consecutive numbers.

## Rejected options and wrong guesses

The first half was once rejected, because it failed `ChannelTest.VersionsStayConsecutiveWhileAReadQuorumOfStoresIsIntact`. That test restarted origins without witnesses,
which to the origins is the same as this bug. It now keeps their witnesses, as a restart of real processes does.

## Tests

The case, `WitnessTest` and `ChannelTest.VersionExceedsThoseThatARebootIntoASnapshotAndALostDiskHaveLost`.
