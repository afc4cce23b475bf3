# Several titles under one rate limit and one budget

**Problem.** Each fetch had its own rate limit and its own budgets. A launcher with three titles had to divide both by hand, and could reorder them only by pausing.

| Option | Defect |
|---|---|
| Run all at once, and divide the limit | Every title finishes last. Three equal ones have a mean time of 3 units, against 2 in sequence |
| Several fetches on one connection | The consumer, the paths and the demand that a console declares each describe one fetch |
| Cancel and restart on a change of order | A resume hashes all staged data: 4 minutes for 20 GB on a hard disk |
| **One active fetch; the others are paused** | A handover takes up to two progress intervals of 100 ms, and a handshake |

Only the last was built. It is the argument of [ordered service](ordered-service.md) on one console, and it needs no division of the rate at all.

Each fetch asks the queue from its own thread, at each progress interval. The queue grants the turn only after the previous holder has given it up, so two fetches never download at once, and no thread
calls into another. In the same call, a fetch adds its traffic to a total for each path label, and is charged with that of the others. The existing budget rule of a path then applies unchanged.

A fetch gives up its turn when it has all its data, so a long verification leaves the link to the next title. It keeps the minimum rate of 100 kbit/s for the confirmation of its record, as does one that waits for a release.
On one hard disk, the two then seek against each other. That was not measured.

**Tests.** `LibraryTest.QueueRunsOneFetchAtATimeInTheOrderOfTheirPriorities` and `FetchesOfACQueueShareTheBudgetOfTheirPath`.
