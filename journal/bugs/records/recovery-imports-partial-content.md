# A recovery imports a name whose files are incomplete

Case: `recovery_imports_partial_content`. We reproduced it on real processes.

**Symptom.** The backups were taken during an upload, and a router has the later records. `recover-history` imports the name and the switch of its channel. The channel then exits 3, and no origin is ready.
No wrong byte is served. The dry run lists both changes as `imported`.

**Cause.** `RecoveryService::has_content` accepted the existence of a content's files, because the backup of a running origin can have them without any record. Only the repair after the import reads them.

**Fix.** An origin verifies such files against the router's manifest as soon as it is reported, and answers the command only afterwards. A check of the size would not do, because an upload writes out of order.

**Cost.** One read of each such content before the recovery. Two origins with different halves count as lacking it, although a repair could join them.
