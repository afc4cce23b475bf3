# A backup from the lost period publishes a lost name again

Case: `later_backup_revives_lost_name`. It is open, and we reproduced it on real processes.

**Symptom.** All origins are restored and recovered. One of them is then restored from a later backup, or returns after `--allow-missing-origins`. A name that only its store has is published again.
That publish was acknowledged, and no command has changed the name since. If its withdrawal was lost too, the content is public again.

**Cause.** The recovery signs only the names that it knows. An origin announces its records at its start, before it learns of the recovery, and the others copy them.

**No fix was built.** The others cannot ignore the record, because a record on a minority keeps its name unconfirmed, and a log has no retraction. A fix needs an origin that withholds records until it has compared its epoch, while it still serves alone.
