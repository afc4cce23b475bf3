# The migration deleted all restricted content before it copied any

Found by an independent model tester. Test: the case `mirror_migration_deletes_restricted_content`.

**Symptom.** The first run of an upgraded `mirror` made all restricted names unavailable during its copy, and after an interruption until the next complete run.

**Cause.** The [new keys](../../restricted-mirror-keys.md) give each content another directory. The run deleted all unplanned directories first, although the old records still used them.

**Fix.** The directories of a planned version stay while its stored record is valid and has a `content_secret`. Each is deleted once the last such record is replaced.

**Cost.** The disk holds both copies of the version that is being copied. If it cannot, the runs fail until the old record expires. Until its deletion, an old directory also keeps
the generations of a base that was withdrawn meanwhile. Each run opens one more record for each restricted version.
