# Choosing among the routers of a path

## The problem

A path kept the first router that delivered anything. With 16 consoles on two routers of 180 Mbit/s, one primary made the slowest
fetch 2.09 times as long as a balanced start, and a pause of 1 s made it 1.86 times as long. A router at 0.5 Mbit/s held its console until
the deadline. With the design below, on real processes: 1.01 to 1.04, 1.09 to 1.14, and 4.0 to 4.3 s where two separate paths take 3.4 to 3.7 s.

## Two mechanisms

Slices from any routers combine, so a path can keep several faces. Each face's controller counts the goodput of the others as its own.
Its delay and loss targets then depend on the path's total, which gives the path one flow's share and drains demand from the more congested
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

A drain still costs a console at 4 Mbit/s up to 0.63 s of 33 s. Lowering the draining router's rate in steps cost 0.88 s. Handing the closed face's rate
to the remaining controller should remove most of that; it was not tried.

## Beside aria2c

aria2c was expected to take twice as long in a brown-out. With its default options it does not: it connects to all mirrors, and after the fault the egress
of the three other servers limits both programs. Its options for lossy single links (16 connections, 1 MB pieces) made it 1.6 to 2.0 times slower.
docs/performance.md has the figures.
