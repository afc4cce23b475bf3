# Racing publishes

The majority vote of name-history.md has replaced this design.

## Problem

The design accepts two contents under one name when the origins are partitioned. But if an origin checks the name only against certified
content, two publishers also conflict on a healthy network: each collects two receipts, and each origin stores whichever certificate
arrives first. Replication then spreads both, even one whose publisher reported an error.

## Options

Simulated: three publishers of different 20 kB files start at once, with 5% loss and 20 ms of jitter, 100 seeds per column
(`ConflictTest.ExactlyOneOfThreeRacingPublishersSucceeds`, with each mechanism disabled in turn). The table counts the runs that
ended with more than one certified content.

| Option | 2 origins | 4 origins |
|---|---|---|
| Check against certified content only | 16 | 34 |
| An accepted offer also reserves the name on that origin | 0 | 6 |
| The publisher also waits until every responding origin has accepted or rejected | 0 | 0 |

A reservation alone is not enough with four origins, because two publishers can each reserve two. The last option is the one in use.
It delays a small publish by about 1 s when a listed origin is dead. A majority of all origins would also exclude conflicts in a
partition, but publishing must work with any two.

## Details

- Two publishers that each reserve one of two origins would wait for each other. The one with the later manifest fails after 4 s
  (wait-die). In all 200 runs exactly one publisher succeeded.
- Reservations are in memory and end after 2 s of silence. A durable one would make a killed publish of a wrong file block the
  corrected file until someone purges it.
