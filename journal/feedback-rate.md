# How often a receiver reports

**Problem.** Feedback took a fifth of a router's CPU time in a release. A receiver sent one report per 24 Data packets, and more on a large change of its rate.

Figures are simulated. We did not measure the CPU time.

| Option | Result |
|---|---|
| One report per 48 packets | Endless flows, 16 links in each of 18 classes: no change beyond the noise, except that the slowest resumed face had 0.51 of its share instead of 0.72. A small release, 3 seeds: 20% fewer uplink bytes, at a mean of 33.5 s instead of 33.7 s |
| ... and half as many immediate reports | 2% fewer bytes, at 34.2 s |
| One per 48 packets, but at least one in 12 ms | Slow faces are unchanged. A rate-limited fetch exceeded its limit by 9% after a path failed, and the end of one small fetch was late |
| ... and only after 10,000 packets (kept) | Those two are as before. A small fetch costs little CPU time, and its time depends on single reports |

## The sessions of a crowd

Counted in a simulation of a sixth of the main job (100 consoles, two ports of 850 Mbit/s), one router had this per second while it sent 85,000 slices:

| | Count | Cause |
|---|---|---|
| Bursts of Data | 3,100 to 4,200 | |
| Control packets without Data | 400 to 1,000, and 2,800 while consoles arrive | About 40 messages. One to an idle face began a "new fetch", and was repeated up to 48 times |
| Received packets | 3,000 to 3,500 | 54% periodic feedback, 10% urgent feedback, and the rest mostly Interests and copies of messages |
| Wake-ups | 600 to 2,400 | Mostly faces that loss limits, which get pairs without slack |

| Change | Simulated, 5 seeds: uplink bytes per 1,000 of content | Mean over the ordered schedule |
|---|---|---|
| None | 5.5 | 1.066 |
| Periodic messages are sent once | 5.4 | 1.065 |
| ... and Interests join the feedback, whose interval doubles again; a change of turn starts no fetch | 4.8 | 1.065 |

The first version applied to every session. One of the checker's seeds (9305249, five consoles behind 2 Mbit/s) then timed out in 2 of 300 timings, against 0 of 300 before.
We did not find out whether that was chance. A router without a crowd has CPU time to spare, so the rules now apply only while the router asks for long bursts.

That scenario with 60 MB on real processes, in three alternating runs on 5 Zen 5 cores of a busy machine. The counts are per second, for all three routers at full ports.

| Variant | Gbit/s per router core | Messages sent | Context switches | Mean over the ordered schedule |
|---|---|---|---|---|
| Before | 4.02, 3.92, 4.28 | 8,300 to 8,800 | 1,610 to 1,800 | 1.105 to 1.116 |
| **Both changes** | 4.11, 3.82, 4.36 | 7,800 to 8,100 | 1,360 to 1,670 | 1.098 to 1.114 |
| ... and a slack for faces that loss limits | 4.41, 4.17, 4.59 | 7,200 to 8,300 | 710 to 1,170 | 1.116 to 1.130 |

**The gain in CPU time is within the noise**; we had estimated 10 to 15%. The changes stay for their 13% of the consoles' uplink bytes, and 7% of the messages.
The last row gains 7%, but [starves slow faces behind a common policer](crowd-bursts.md#options), so it is not kept.

**What stands in the way.** The profile of these routers is flat: 46% kernel, of which 29 points are `sendmmsg` and 8 the context switch, and no function of the product above 3%.
A slice costs 1.5 to 1.9 µs at a full port, against 0.75 on a worker that is never idle. The rest of the run's cost is its start, and the core router. We attribute the difference to cold CPU caches at each wake-up; the machine has no performance counters to confirm it.
