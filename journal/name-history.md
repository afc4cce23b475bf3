# One ordered history per name

## Problem

In 0.1.0, timestamps ordered manifests and tombstones, and any two origins decided. Thirteen black-box cases on real processes showed
the results: a clock that was 5 min ahead deleted an acknowledged publish, two lagging origins changed an immutable name, and a
partitioned router served a withdrawn build beside a healthy path. This design replaces the one in racing-publishes.md.

## Who runs the agreement

Only the last option was built. The others were rejected on their requirements.

| Option | Why or why not |
|---|---|
| One Raft log among the origins, with `libraft` | It needs stable addresses or IDs and direct, lasting links for its heartbeats, but origins may meet only through a publisher. It assumes that disks keep their state. Its commits are not signed, so a router could not prove one to a client |
| Paxos per name, with an origin as proposer | The publisher must sign the sequence number, so every retry would return to the publisher anyway |
| Paxos per name, with the publisher as proposer | No leader, no timer on an idle network, and the publisher's second signature is the proof of commit |

Two reuses kept it small. The publisher runs the routing agent, so it has a route to every origin and relays logs between those that have no
other path. Votes are entries of the origins' logs, so the answer to a prepare, a catch-up and a confirmed read are all the same log copy.

The signed record also replaced the certificate, which was an HMAC under the network key. That removed the key rotation fault without code
of its own.

## Disks that lose state

Paxos assumes durable promises. Here any restart may follow a wipe or a restore.

- **Requiring a majority of origins that never restarted** is safe, but deadlocks when all lose power. So an origin must tell a restart from a
  restore.
- **First detector: the inode number and change time of `identity`.** An independent check defeated it on real processes. `rsync -a --delete`
  leaves an unchanged file alone, and the restored origin then overwrote an acknowledged name with one lagging peer.
- **Second detector: a marker that every record replaces.** Any restore of files must create the old marker again. It costs one more
  directory fsync per record. Deleting both copies of one record still went unnoticed, so the marker also has the record count.
- **A replaced disk that returns** is original in every file. The same check used one to overwrite a name, so origins now remember the stores
  that they have seen last.
- **A snapshot of the device** cannot be detected from inside. With an even count, two majorities share two origins, so one such origin is
  harmless. With an odd count, the only cure is to refuse a bare majority after every restart, which would stop publishing with 2 of 3 origins.
  We kept the availability at first, and [reversed that](bugs/stores/snapshot-restore-undoes-publish.md) after it lost a publish.
- **A grant that is lost during a vote.** An origin can grant, lose its disk, and catch up from peers that grant only later. Each step is
  therefore sent twice, and counts only the runs that answer both times. That costs three round trips.

## Starting a network

A new store and a wiped one look the same.

| Rule | Result |
|---|---|
| All origins must meet once | Always safe, but 3 of 4 new origins cannot publish |
| Any empty majority (built first) | A review lost an acknowledged publish in simulation with 3 origins: one had never joined, one was wiped, and those two started a second network |
| 2F - N >= 2 empty origins, only by a publish, only with `--origin-count`, and only if no neighbor knows a record | In use. A second network needs two wiped disks, which can also destroy both copies of a content |

## Reads

A router's catalog lags by a one-way delay, or by a whole partition.

| Option | Cost |
|---|---|
| Answer from the catalog only | 14 of 200 simulated histories were not linearizable |
| The publisher waits for every router, or for a lease to expire | Each publish takes as long as the slowest of 600 routers, and two readers can still see the change in opposite orders. Not built |
| Ask the origins for each name before answering | One origin round trip before the first Data, and load that grows with the number of names. Not built |
| Answer at once, and confirm during the transfer by asking for log versions | In use. One query per origin serves all names |

Measured on real processes: 4 origins 40 ms behind a warm router, and a 100 Mbit/s, 20 ms access link. Old and new ran alternately three
times at a load of 20 to 50. Each cell is the range of the three medians of 9 commands, in ms.

| Command | 0.1.0 | With the history |
|---|---|---|
| Fetch 1 kB | 66-67 | 85-87 |
| Fetch 100 kB | 98-100 | 98-102 |
| Fetch 1 MB | 198-215 | 200-203 |
| Publish 1 kB on loopback | 29-40 | 46-94 |
| Publish 1 kB over 40 ms | 188-197 | 500-505 |
| Unpublish over 40 ms | 98-102 | 367-402 |

## Records of untrusted keys

A record must keep its position when its key leaves `trust`, and a wiped origin cannot tell a former key from a forged one. So any validly
signed record from a neighbor supersedes, but only a trusted one deletes content. Signed origin logs would close the rest.

For clients we tried three rules. Ignoring such records let a stale router deliver a withdrawn build in 12 of 12 fetches. Failing at once let
a forged record defeat a clean path that had just resumed. Now the record blocks the commit, and another path has 5 s to confirm the older one.

## Full disks

One reserve file was used up by the first unpublish that freed nothing. There are now 64 spare files, which also reserve inodes. An unpublish
replaces one record by another, so it returns what it took. Publishes may use only part of them.

Two wrong guesses blocked unpublishes, and a review found both. A prepare waited for the name's unwritable vote, which is unnecessary because
that vote can never be granted later. An intact origin waited to store every missed record before it voted.

## The linearizability check

Each seed runs 50 concurrent commands on one name, on 2 to 5 origins that meet directly, through routers or only through publishers. To see what
it can detect, we removed one mechanism at a time from the source and ran seeds 1 to 200 (simulated).

| Removed | Histories that are not linearizable |
|---|---|
| The confirmation of reads | 14 |
| The catch-up | 8 |
| The rule against proposing a change twice | 5 |
| The detection of restores | 4. It was 0 until a fault was added that leaves only stale origins running |
| Completing another publisher's vote | 1 |
| Order by sequence number | 0, but the seeds fail the liveness check |
| The repeat of each step | 0. The schedule is too narrow for random faults, so `QuorumCallTest` covers it |

The first version also missed a planted bug, because routers returned lost records to the origins. They now restart with most faults. The check
passed 3,000 seeds before the review and the black-box check found the defects above: each lay outside its fault model.

With those defects fixed, seeds 100001 to 110000 passed: 178,608 definite changes, 159,857 confirmed resolves and 306,447 faults, with 104,348
disk losses. That source preceded the last tuning of congestion control.

## Rules that the manual omits

- A restored store drops a raised origin count if the intact stores that it reaches have done so. An origin that meets a replaced one that has kept running counts one more, until it reaches as many origins as its count.
- A run that cannot replace another user's witness appends `-1` to `-7` to the link's name.
- If every origin holds the content, one round of Accept suffices. A command that only needs a record reads it from a majority without a ballot, and completes an unfinished change only if it depends on the outcome.
- A `channel set` or `unpublish` that sees the other repeats the name's previous record in a higher ballot. If a vote and a scheduled switch each lack their quorum, `channel set` leaves the slot out.
- An overtaken `channel set` asks the channel's history, and reports its version or starts again. So does a `release` without `--at`.
- In the majority that rejects a key, a node deducts one for each store beyond the origin count that has caught up or has the name. It disregards unreachable stores once it reaches a full set of origins that have caught up.
- The proof that a majority has a record is their logs, or an origin's report that it has seen it there since its start.
