# The fix of a first version that had changed its key under embargo was installed beside it

An independent model tester (review of the fixes) found it. The case is `fix_of_rotated_embargo_keeps_stale_file`.

**Symptom.** A first version moved to a new key under embargo, got a fix with `--base`, and was released all the same. An update by name to the fix kept a dropped file, with a warning.

**Cause.** The new key [cannot read that base](rotated-embargo-cannot-be-base.md), so the fix has neither its hash nor its paths, and was [a version without a base](../outputs/version-without-base-keeps-stale-file.md) to a console.

The first verdict was that no fix exists, because the content of the fix is immutable by the time its base is readable. That overlooked the `bases` record, which is a content of its own. Since consoles follow
[the chain of bases](../../product-identity.md#the-chain-of-bases), the case passes, because it repeats the publish after the release of the base. Without that repeat, the bug remained.

| Option | Result |
|---|---|
| The publish records only the name of the base | A name can be published again with other files, and each console would need one more lookup. Rejected |
| `release` adds the deltas too | It would compress for minutes before the release. Rejected |
| **`release` adds the `bases` record** | Its dependencies are public by then, or it exits 2. It reads only their indexes, so any trusted key can do it |

**Fix.** Before its vote, `release` gives a version without a `bases` record one with its released directories: the targets of its rollback deltas, and each dependency that it does not have through another one.
The record then says what it would say if the bases had been public at the publish. That also fixes [a skipped version under embargo](../outputs/second-embargoed-patch-detaches-launch-version.md).

**Cost.** Only a version with aliases and no public base is affected. Its release takes one more listing, and with a released base also the fetch of that index and one upload, each with a timeout of at most 5 s.
At a round trip of 100 ms, such a release took 5.9 s instead of 2.8 s (one run each on real processes).
A failure, or a single `--origin`, gives a warning and does not prevent the release. A postponement skips the step. The formats are unchanged.

**What remains.** A base that is unpublished before the release of the fix cannot be read. A version with a public base keeps its record, because replacing it would leave a time without one; consoles treat it as a branch of that base.

**Tests.** The case, and `test_release_connects_a_fix_to_a_first_version_that_has_changed_its_key_under_embargo`, which has no repeat.
