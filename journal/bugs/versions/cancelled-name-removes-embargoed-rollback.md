# Cancelling a second name removed the rollback delta of a name under embargo

An independent model tester (a review of late fixes) found it. The case is `cancelled_name_removes_embargoed_rollback`; release `968c958` has the bug too.

**Symptom.** Two names of one single file were under embargo with different bases, and the later one was cancelled. A rollback from the other then took 3.07 MB instead of 5 kB.

**Cause.** The shared delta has one timestamp, and `unpublish` recognized the other name only by an equal `bases` record. That guess also erred the other way: a sibling with another file kept a cancelled delta.

| Option | Result |
|---|---|
| Leave the delta with the earlier name, as [for a public one](cancelled-name-with-other-bases-removes-rollback-delta.md) | The loss moves to the cancellation of that name. Rejected |
| Never remove a delta that two names have published | It stays after both are cancelled, which a test forbids. Rejected |
| Each version has an alias of its deltas | Earlier publications have none. Rejected |
| Read the index of the cancelled version before the vote | It delays a withdrawal that can race with a release. Rejected |
| **Read the file hash of each other version with that base** | The name of a delta is derived from that hash, so the check is exact |

**Fix.** A cancellation assigns each delta to a published version that has its base and its file, and removes only the others. A version under the embargo of another key is unreadable, and keeps each delta to a base to which it has none.

A released name that is unpublished cannot be read, although consoles have its file. Its delta therefore gets the timestamp of the embargoed name plus 1, which counts for the relations between versions, but which no cancellation removes.
The publish sets it if it replaces the delta of an unpublished name, and the unpublish of a released name if a name under embargo has its delta.

**Cost.** A cancellation reads the index of one base. If that is a single file, it also reads the `bases` record of every version, 32 at a time, and the indexes of the siblings. The unpublish of a version that was once under embargo reads its own
record while another one under embargo has [a shared delta](unpublish-retains-delta-of-other-file.md). Release `968c958` does not relate a delta with the increased timestamp to its version. The record lacks a base that a repeated publish has added, so that delta is protected only for a public name.

**Tests.** The case, and those of `PublishLibraryTest` whose names start with `Cancelled` or `SharedRollbackDelta`.
