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

## A crowd that connects and queues

`queue` keeps the real patches and links, but shrinks the ports, because real ones would cost 6,000 CPU s per simulated second.

| Run | Result |
|---|---|
| 12 routers and 1,200 consoles within 15 s, with the earlier order | Names resolved in 0.30 s at p99. Only 30 to 57% waited, and a port dropped up to 18% |
| The same with the present order | 0.27 s. Half waited within 0.5 s, and 90% within 1 s; then 91 to 98% waited. A port dropped up to 3.7% |
| 600 routers and 162,000 consoles within 24 s, four times the target's arrival rate | **Incomplete.** After 9,000 CPU s it had reached 146,000 consoles, in 18 GB. None had failed, and the ports carried 52 of 54 Gbit/s. It was ended before its report |

The last run also had the rare checks of waiting consoles from [burst-path.md](burst-path.md).

## What stands in the way

CPU time, before memory. A console takes 120 kB, so 30 GB hold 250,000, but it costs about 60 ms: it sends 1,100 packets in its first 2 s, and each meets cold state at both ends.
A million would need 17 core-hours and 120 GB (extrapolated), and exceed a scenario's limits of 1,000,000 hosts and 2,000,000 links, and the simulator's 4 million addresses.
The busiest region, with 3,300 consoles per router, was not simulated.
