# The next target, simulated

## The problem

The next target has a million consoles, three patches of 15 to 25 GB, and ports of 40 Gbit/s. That is 17,000 billion slices, so `write_next_target.py` writes two parts of it.
Each result is one simulation of seed 1, without payload bytes, with the order that lasts until the end of a crowd. A router has one worker and infinite speed, and its memory stands for its disk too.

## One region at its real rates

`region --time-factor 0.005`: 5,001 consoles with links of 25 to 1,000 Mbit/s fetch 75 to 125 MB from three routers. At the peak, one router crashes and another port is halved. No fetch failed.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Mean fetch | 22.1 s | 18.9 s, ordered; equal shares need 29.8 s | **1.17** |
| First arrival to last console | 65 s | 53 s | 1.24 |
| p99 of `pooled_stretch` | | | 1.11 |

50% and 90% had finished after 27 and 40 s. Until then, consoles received at their links' rate for 35% of their time, waited in the order for 45%, and were below their rate at a full port for 17%. The ports were full for 89%.
The last were slow consoles: their links needed 24 s more than the mean, and they also waited for 12 s. The largest PIT had 89 entries. The run took 1,470 CPU s and 0.6 GiB.

### The busiest region

`region --consoles-per-router 3300 --time-factor 0.005` at `787e7854`, which has start rates: 9,900 consoles, with the same patches and faults. No fetch failed.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Mean fetch | 39.9 s | 34.6 s, ordered; equal shares need 61.1 s | **1.153**, against a goal of 1.15 |
| First arrival to last console | 81.5 s | 79.9 s | 1.02 |
| p99 of `pooled_stretch` | | | 1.09 |

50% and 90% had finished after 44 and 74 s. Until then, consoles received at their links' rate for 19% of their time, waited in the order for 69%, and were below their rate at a full port for 10%. The ports were full for 95%,
and dropped under 0.1%. The last 1% needed 19 s more than the mean for their own links, and waited 13 s longer. The largest PIT had 55 entries. The run took 2,800 CPU s and 1.1 GiB.
A fast console's fetch lasts only a second here, so its start weighs 200 times more than with the real patches.

## A crowd that connects and queues

`queue` keeps the real patches and links, but shrinks the ports, because real ones would cost 6,000 CPU s per simulated second.

| Run | Result |
|---|---|
| 12 routers and 1,200 consoles within 15 s, with the earlier order | Names resolved in 0.30 s at p99. Only 30 to 57% waited, and a port dropped up to 18% |
| The same with the present order | 0.27 s. Half waited within 0.5 s, and 90% within 1 s; then 91 to 98% waited. A port dropped up to 3.7% |
| 600 routers and 162,000 consoles within 24 s, four times the target's arrival rate | **Incomplete.** After 9,000 CPU s it had reached 146,000 consoles, in 18 GB. None had failed, and the ports carried 52 of 54 Gbit/s. It was ended before its report |
| One zone with its real count: 12 routers and 22,224 consoles, a 45th of a million, within 18 s (`--zones 1 --consoles-per-router 1852 --time-factor 0.03`, at `ec26dd1b`) | All resolved the name, in 0.44 s at p99 and 1.4 s at most, and all got a first byte. None failed. 6 s after the last arrival, 63% waited in an order. **The busiest region's ports dropped 38 to 42%**, and the others at most 7% |

The third run also had the rare checks of waiting consoles from [burst-path.md](burst-path.md).

In the fourth, each router of the busiest region got 170 new consoles per second at a port of 820 Mbit/s, or 0.6 MB of its capacity per console. We infer that the first windows of new consoles alone overfilled it.
The target has about 4 per second at 40 Gbit/s, and the run of the busiest region, with over 600 per second at that port, dropped under 0.1%. So we changed nothing.

## What stands in the way

**A million consoles have not been simulated.** CPU time is the limit, before memory. A console takes 120 to 130 kB, so 30 GB hold 230,000, but it costs 60 to 85 ms: it sends 1,400 packets in its first 3 s, and each meets cold state at both ends.
A waiting console then still sends about 10 per second. A million would need at least 17 to 23 core-hours and 130 GB (extrapolated), and exceed a scenario's limits of 1,000,000 hosts and 2,000,000 links, and the simulator's 4 million addresses.
The profile is flat: its largest functions are the iteration of maps (6%) and `select_requests_to_move` (4%).

A first attempt at the zone spread the arrivals over 60 s. We ended it at 13,000 consoles after 1,400 CPU s, because the waiting consoles made each simulated second dearer than the last.
The third and fourth runs cover the two dimensions separately: all routers, and the real count per router.
