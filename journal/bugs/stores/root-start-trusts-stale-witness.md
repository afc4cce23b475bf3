# Root trusts a witness that the service user could not update

Case `root_start_trusts_stale_witness`, found by an independent model tester (a review of the drain and restart fixes).

**Symptom.** With a run as root before a snapshot and another after its restore, an acknowledged publish was replaced.

**Cause.** `load_witness()` tests whether this process can replace the link, not whether the runs in between could.

**Fix.** Every run leaves a trace that invalidates all earlier witnesses. A store has eight link paths, a run writes the first that it can replace,
also before it has caught up, and its proof is a digest of the marker and of the targets of the other seven. A run as root therefore no longer costs the
service user its witness either, and neither does a root-owned `.new` link. A run that can write no link logs a warning.

| Rejected option | Why |
|---|---|
| Trust only a link of the store's owner | With a group-writable store of root, the service user has no witness, and root's is stale again |
| Keep the witness in a file name, and only rename it | Needs no free inode, but has to list `/dev/shm`, where other users can add names without bound |

**Cost.** Eight `readlink` calls at the start. The first start after an upgrade has no witness.

**Limit.** A run that can write no link at all, and cannot remove another user's, leaves that one valid. So does a
[run of `968c958`](released-run-leaves-stale-witness.md).

**Tests.** The case, and `WitnessTest`.
