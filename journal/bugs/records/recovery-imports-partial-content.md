# A recovery imports a name whose files are incomplete

Case: `recovery_imports_partial_content`. It is open, and we reproduced it on real processes.

**Symptom.** The backups were taken during an upload, and a router has the later records. `recover-history` imports the name and the switch of its channel. The channel then exits 3, and no origin is ready.
No wrong byte is served. The dry run lists both changes as `imported`.

**Cause.** `RecoveryService::has_content` accepts the existence of a content's files, because the backup of a running origin can have them without any record. Only the repair after the import reads them.

**No fix was built.** An origin would have to verify such files against the router's manifest before it answers, which takes minutes for a large game. Until then, publish the name again, or set the channel back and unpublish the name.
