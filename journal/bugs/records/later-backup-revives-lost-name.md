# A backup from the lost period publishes a lost name again

Case: `later_backup_revives_lost_name`. We reproduced it on real processes.

**Symptom.** All origins are restored and recovered. One of them is then restored from a later backup, or returns after `--allow-missing-origins`. A name that only its store has is published again.
That publish was acknowledged, and no command has changed the name since. If its withdrawal was lost too, the content is public again.

**Cause.** The recovery signs only the names that it knows. An origin announces its records at its start, before it learns of the recovery, and the others copy them.

**Our first view.** The others cannot ignore the record, because a record on a minority keeps its name unconfirmed, and a log has no retraction. A fix needs an origin that withholds records until it has compared its epoch, while it still serves alone.

**Fix.** An intact origin does not copy a name of an earlier epoch that no current origin has. The restored origin ends such a name when it catches up from a read quorum of reliable stores.
A log cannot retract an entry, and a new log needs a restart, so it signs a tombstone with a random key. Every release lets such a record supersede the name, and deletes no content for it.
The tombstone has the next number of the old epoch, so any later publish outnumbers it. `RecoveryTest.BackupOfTheLostPeriodOnOneOriginPublishesNoLostName` shows it too.
A vote of the lost period, without any record, is still adopted. Without a reliable read quorum, as after a reboot of the others, the name may be a commit that a snapshot lacks, so it stays.
