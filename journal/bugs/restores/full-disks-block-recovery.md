# Full disks block the recovery

Found by an independent model tester. Test: the case `full_disks_block_recovery`.

**Symptom.** It timed out, its repeat said that none was needed, and no unpublish could free the disks.

**Cause.** The catch-up waited for `.history` files, which may use no spare file, and the store counted as intact meanwhile.

**Fix.** It waits for no history file, and a store is intact only with its fingerprint.
