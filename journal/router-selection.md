# Choosing among the routers of a path

[endpoint-selector.md](endpoint-selector.md) describes the design that has replaced these trials.

## The problem

A path kept the first router that delivered anything. With 16 consoles on two routers of 180 Mbit/s, one primary made the slowest
fetch 2.09 times as long as a balanced start, and a pause of 1 s made it 1.86 times as long. A router at 0.5 Mbit/s held its console until
the deadline. With the design below, on real processes: 1.01 to 1.04, 1.09 to 1.14, and 4.0 to 4.3 s where two separate paths take 3.4 to 3.7 s.

## Two mechanisms

Slices from any routers combine, so a path can keep several faces. Each face's controller counts the goodput of the others as its own.
Its delay and loss targets then depend on the path's total, which aims at one flow's share and drains demand from the more congested
router. This coupling was in every variant below; its own gain was not measured separately.

Trials decide which faces exist. The packet-pair rate cannot replace them: a slow router that serves one console looks exactly like a full
access link.

## Variants

Simulated `fair_stretch`, median / maximum, one seed, 20 s of content at 10 Mbit/s and 1 to 8% loss. *Wide* has 20 consoles and ample egress, so it
shows only the cost of trials. *Skewed* has 80 consoles at 90% of the egress of 10 routers, whose first entries differ tenfold. *Faults* adds
one crash and one router at a tenth of its rate.

| Variant | Wide | Skewed | Faults |
|---|---|---|---|
| No alternates | 1.049 / 1.054 | | |
| The new face starts freely; a removed one finishes its requests | 1.113 / 1.190 | 1.145 / 1.21 (p99, 200 consoles) | 1.105 / 1.20 (the same) |
| The new face is limited to the spare rate; a removed one slows in steps and closes at once | 1.056 / 1.076 | 1.088 / 1.220 | 1.092 / 1.275 |
| Also, lost time starts a trial instead of a timer | 1.054 / 1.073 | 1.084 / 1.118 | 1.069 / 1.226 |
| **Also, no trial while the goodput rises, and no removal for 20 s after a trial** | 1.054 / 1.061 | 1.068 / 1.100 | 1.067 / 1.212 |

## Wrong guesses

- **Letting a face finish its requests wastes nothing.** A lossy face has 250 slices outstanding, so it kept half of the link for up to 1.5 s. The
  next measurement took that for a slowdown, and added another router, without end.
- **Returning to the first router is free.** After all routers crashed together, every console moved back at once, and the peak uplink packet
  rate rose to 1.98 times the steady one. A winner that has failed too now becomes the preferred router, and a new session gets 1 s
  without measurements: 1.26.
- **Fewer faces are worth a trial.** The remaining face needs several round trips to take over each step. At a round trip of 1 s, that cost 13% over 30 s.
- **The baseline holds during a trial.** A router that slowed in the middle of a window left a baseline that no addition could beat, and the
  fast router was closed. The baseline now follows such a fall.
- **A window should cover the longest round trip.** A face that opens behind a slow router's full queue has a minimum RTT of 0.5 s, so one trial of a crashed
  router took 8 s, and the preferred one was tried first each time. With the shortest round trip, a random choice while the link is not full, and an early end
  for a router that is down, the slowest of 80 consoles under faults went from 1.30-1.34 to 1.21-1.24 (three seeds; the three changes were measured together).

## Short lists

If each console lists only three routers, load must travel along a chain of routers, and a threshold of 6% at each step adds up. Simulated p99 `fair_stretch` of
40 consoles of 20 Mbit/s, as the mean of 4 seeds of `short-lists`. Each row adds to the one above, except the last.

| Variant | p99 |
|---|---|
| The design above | 1.173 |
| Continuous removal (below); the capacity follows its upper samples, because interleaved faces lower it by up to 7% | 1.162 |
| A router without a measurable gain stays while the link is less than 96% full | 1.150 |
| Trials start after 0.04 s of lost time instead of 0.08; a router is closed below 2% instead of 5% | 1.135 |
| **Two windows per addition instead of three; 97%** | 1.130 |
| A different design: always three faces, and only the coupled controllers divide the demand | 1.187 |

The last row has the best p99 with equal routers (1.068 against 1.073), but single consoles fall behind, and it sends 1.5% more bytes. The chosen row was
selected on these seeds. With the later corrections, 8 of 21 runs of three sizes exceeded 1.15, against 16 of 20 before. The rest is the slow shift between coupled
faces: consoles at the start of the chain have all three routers open and congested, while the last routers idle. Over all eight cases, the mean p99 fell from
1.133 to 1.118. The price is upstream traffic for unpopular titles: 12 consoles with 12 titles on bursty links pull 3.9 copies instead of 2.3.

## Removing a router

Steps of a quarter left the link idle until the other faces had grown, and closing a trial's face cost 15% for a second. Now the leaving face is limited, every 50 ms, to
92% of the earlier goodput minus what the others deliver. A drain is the same trial, with no limit on the loss. One traced handover at 4 Mbit/s cost 0.04 s; it was up to 0.63 s.

- **Progress is a new maximum of the others' goodput.** Wrong: a start-up overshoot sets that maximum, and removals were undone. It is now a rise over the previous window.
- **A drained router needs no special trial rate.** Its required gain is infinite, and so was its rate, 30 s later. That cost 0.5 s.

## Shared access links

A console cannot tell a congested shared link from a region of congested routers. Remote routers supplied up to 11% of the bytes of 3 to 20 consoles on one 60 Mbit/s link,
because any new face gains 25% for some seconds. They now need a factor of 2, and only a sudden collapse allows an early trial.

The same effect defeats the goal of one flow's share. `measure_router_changes.py --cases shared-link`, share with four routers / with one, 3 seeds:

| Variant | Ratio |
|---|---|
| No trials | 0.91-1.08 |
| No trials after 6 s, with the faces that are open then | 1.25-1.39 |
| The first design | 1.65-1.98 |
| The present selector | 1.73-1.92 |
| Also, below 80% of the capacity, at most one addition per 20 s after three failures | 1.48-2.17 |
| ... and removals first | 1.45-2.12 |
| Instead, an addition is undone if the RTT of the main face rises by 1 ms | 1.52-1.84 |
| Both | 1.62-1.92 |

So the coupling leaves about 1.3, and the trials cause the rest. A new face takes the standing queue for base delay, and its gain is real, at the other consoles' cost. None of
the four fixes was kept. They apply only far below the capacity, which a console that takes twice its share here is not. The next step is in the controller: a new face must learn
from the synchronized drains whether it shares the queue of the path's other faces before it may exceed its trial rate.

## 80,000 consoles

The simulator needs about 4 ms of CPU time per console and second, so the full run uses 1 Mbit/s and 14 s of content. Its p99 is 1.19, and 1.37 with faults. The
rate and the size explain that, not the number of nodes: one region with 200 such consoles has 1.21 and 1.33, and one with 1,600 consoles of 5 Mbit/s and 25 s has 1.07 and 1.11. At 1 Mbit/s
a window lasts 1 s and the queue holds 8 packets. No fix for such links was tried. A timer resolution of 1 ms did not shorten the run; huge pages saved about a quarter.

## Beside aria2c

aria2c was expected to take twice as long in a brown-out. With its default options it does not: it connects to all mirrors, and after the fault the egress
of the three other servers limits both programs. Its options for lossy single links (16 connections, 1 MB pieces) made it 1.6 to 2.0 times slower.
No program can be twice as fast here: the servers can send 100 MB before the fault and 25.8 MB/s after it, so 600 MB with 3% loss take 23.1 s without any headers.
docs/performance.md has the figures.
