# Reads after an interrupted vote

## Problem

The `names` profile of the promise check failed in 1 of 12 runs on real processes. With every node up, a fetch of an unpublished name exited 3.

A record counted as soon as one origin had it. So an origin with a pending vote confirmed nothing, because a silent origin might have
the record. Only a publisher can finish a vote. After a killed command, the name therefore had no confirmation until its next change: an
absent name exited 3, and every fetch of a published one waited 2 s and used the last known record.

The simulated check missed it because its liveness phase began with a publish, which finishes the vote. It now begins with a resolve.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Origins finish the vote after a timeout | They lack the publisher key, and its signature is what proves a commit to a client |
| Origins cancel the vote after a timeout | It needs promises from all origins ([abandoned-votes.md](abandoned-votes.md)), so one stopped origin blocks the name |
| Ignore votes when all origins report | The same, and it is wrong if the only origin with the record has shown it to a client and then lost its disk |
| A change takes effect when a majority has its record, as in a quorum register with write-back. Reads ignore votes | Needs no timer and no new request. The origins' log copies are the write-back |

## Consequences

- **Half of the origins** are a read quorum but no majority. They can confirm only what they have seen on a majority earlier. One log version in
  the voter status says so for all names. It needs no disk write, because an origin must reach a majority after every start anyway.
- **Every reader needs the proof.** A publisher's conflict and "not found" are reads, and so is each name of a listing. Listings had never
  looked at votes, so they could contradict an earlier fetch. A client's confirmation now covers only the records that came with it.
- **Watchers.** Confirming a later record with a new round of queries added a round trip to each withdrawal, which a test rejected. The
  logs already show when a majority has the record, so the router sends it then.

## Result

On real processes, each profile of the promise check passed 60 of 60 runs with seed 1, and one run each of seeds 2 to 7. The simulated
linearizability check passed seeds 200001 to 201024.
