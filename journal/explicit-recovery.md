# A restore of all origins ends with a command

[Durable reports](durable-reports.md) and [one record per name](recovery-plan.md) have since replaced the reports in memory and parts of the plan.

## Problem

Restored origins caught up by themselves, and routers offered them every record that they lacked. An origin then had to guess whether such a record was a true successor of its
backup or had been overruled since. A release must keep its epoch, so no number could tell. We had added slots that count hours, marks on restored records and deferred reads.
Each rule left another case: 5 expected failures, and about 20 entries in `bugs/records`.

We first gave the linearizability checker a `restore` operation, which may return the name to any earlier state, once. The old code then failed on **7 of 48 seeds** (simulated).
Two earlier versions of that test found nothing, in 192 and 48 seeds. Any change after the restore hides a returning record, and a router that keeps running returns it before the first read.
The test now pauses one router, restarts the other, and resolves the name before and after the return.

## Options

| Option | Result |
|---|---|
| Another rule per case | Rejected: see above |
| A replicated-log library | Rejected by reasoning. Raft assumes durable disks, and its restores need an operator too |
| A signed epoch record, below which every node drops all records | Not built. Names of a key that has left the trust cannot be signed again, so it would delete them. An origin also cannot retract an entry of its log |
| **Sign every record again in a new epoch** | Built. The higher number wins everywhere, also on routers and consoles of 0.4.0, so no node needs a new rule |

The command reads what routers know from the origins, which keep the routers' reports in memory. Asking the routers would need 600 addresses, and those of 0.4.0 report already.
It signs only records of the keys that it is given, so a stolen origin cannot make it sign a forgery.

The command is not atomic, but each prefix of it is consistent: switches first, then channels, then their targets. A target in the new epoch would withdraw its old channel record, and a
channel's record would cancel its old switch. `RecoveryTest` kills the command every 3 ms.

## Who must recover

Our first rule was "no read quorum of reliable stores", which the origins detected already. That includes a lost disk beside a reboot, and the migration from store format 1, where
nothing is lost. Those still skip to a new epoch by themselves. The command is needed only if **no** store is intact.

Even that rule stopped at least 8 of 96 simulated histories without any restore. Restarted copies had pushed the others out of the member lists, so every store counted as replaced. A store that is
no copy now records that, and such a network continues. In 2 of 96 histories, both with two origins, a write error and a power loss made the last intact store look restored. Nothing
distinguishes that from a restore, so it needs the command, and the test checks that the recovery loses nothing.

Recovering origins confirm nothing, because their records can be outdated, so a withdrawn name exits 3 there instead of 4. They are ready all the same: a load balancer must let the command and the consoles reach them.

## Epochs and the clock

An epoch must exceed those of the lost history, which nobody may remember. It is therefore the time, and no epoch may run ahead of the clock.

- Each origin had added one to the highest epoch, so three origins were up to 3 s ahead, and a second restore could repeat an epoch. The daemon slept at its exit, which a kill skips.
  Now an origin uses an epoch only after its second has passed, and answers the command only 2 s after its start.
- Each publication after a tombstone adds one too. We had judged that harmless. Seed 136 published a name three times within a second of a recovery, and the next recovery got the same epoch. A publisher now waits for the clock.

## Two faults of the vote

**An interrupted unpublish committed a vote without content.** [abandoned-votes.md](abandoned-votes.md) rejects skipping the vote's slot. The unpublish now has a majority accept that vote, which decides
the slot, but omits its commit, and proposes the tombstone for the next slot. An interruption leaves either the vote or the tombstone.

**Three lost disks of seven cancelled a fetched name.** The earlier attempt delayed only the Commit, but holders also copy records from logs. They now do so only when the holders and the origins with the record are a majority.
No log shows who holds an upload, so a holder also stores the record after 2 s if a majority answers.

## What a review found

The linearizability checker could see none of these faults. It models one name, without contents, channels or embargoes, and restores only backups.

| Fault | Cause | Fix |
|---|---|---|
| The recovery deleted the only copies of a renamed content | Records went in the order of their names, 24 per request. The tombstone of the old name erased the files before the new name's record arrived | A record that replaces a stored manifest follows those that need its content. A reservation on the origins would have left an upload that only `purge` removes |
| A channel returned to a version that the studio had rolled back | After a switch and a rollback, the router's record has the backup's target, like a repeated `--at-release`. The switch was signed again, and was due | Such a record keeps the switch only while the switch's target is under embargo |
| A lost postponement ended an embargo | The backup's release time had passed, so the recovery released the version. The dry run did not list it, and recovering origins refuse a new time | A past release time is removed and listed as `overdue`. Future ones are listed |
| A version returned without the data that it reuses | Only its own content had to exist. The channel then exited 3 on real processes, while all origins were ready | Each of its reported aliases needs its data too |
| After all stores were emptied, a late router served the old target of a channel for good, and the command said that nothing was needed | The origins had started a new network at epoch 0 before the first report. Earlier, they would have stored that record | The command also starts an epoch on voting origins without any record, and a router with an orphaned record asks for the epoch every 2 s. Once the new network has a record, the command exits 7 and names the remedy |

On real processes, six mixes of current and 0.4.0 routers and consoles went through a restore with deltas, an unpublished base, a waiting preload, a `channel wait` and a running fetch.
Every output was a published version, and every waiting command finished. A restarted router reports nothing, even with a disk cache, whose records may belong to another network.

## Cost, and what is open

- An origin that returns alone no longer learns a withdrawal from a router, nor a record whose two copies are both unreadable. It still takes the key of a release.
- A withdrawal that only an unreachable router has is lost. Before, it returned unless the name had changed.
- A name that exists only in a store from the lost period returns with that store; see [the bug](bugs/records/later-backup-revives-lost-name.md).
- The import at first trusted files that it had not verified; see [the bug](bugs/records/recovery-imports-partial-content.md).
- A repeated `channel set --at-release` and a `channel set` to the current target leave the same record. Before the release, the recovery keeps the switch in both cases, and lists it.
- We had checked only the tests of origins. The testbed's imported stores looked restored too, so no simulated origin voted, and 180 tests failed in the next full run. The import now marks them intact.
- The change adds more lines than it removes. The gain is one rule for ordering records.
