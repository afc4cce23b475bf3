# Offers: why moves were late, missing or too many

This follows [overflow.md](overflow.md). All figures are simulated. *Last* is `last_finish_ratio`, and *remote* is `remote_byte_ratio`.
*Main* is `write_release.py 32-cores` with seed 1, and *lite* is that with a fifth of all rates and of the size. *Hot*, *slowed* and *aggregation* are the scenarios of
`simulated_overflow_test.cpp`; hot has 20 consoles and 10 MB, which exactly fill the four ports.

## Causes

A trace of each router's state, send rate, demand and backlog time showed these.

| Symptom | Cause | Change |
|---|---|---|
| Lite: the router that inherits a lost region stayed at 200 s of backlog beside 70 s. Slowed: nobody left | The trial budget counted offers, and refilled only while the send rate held | No budget. A console backs off after its own failed trial |
| Main: restarted routers reached 100 to 120 s beside 40 s | They reported room for 2 to 3 s, and the step that equalizes backlogs ran three times | A filling port reports its backlog at once |
| Main: 31% remote, where the regions' sizes need about 16% | A full home region was never offered | Waiting consoles return to it |
| Unequal ports: 100 s beside 25 s, for 15 s | A uniform draw moves too little to fast ports | The draw is in proportion to the rates. The flow between two ports is then symmetric in their backlog times |
| Slowed: the last console stayed | Its link estimate fell to the port's rate | The estimate holds while the router is overloaded |
| Slowed, unequal ports: consoles were recalled to a full port | The noise of a slow port refuted its overload | A refutation needs a fall of half a link and at most fivefold demand, and ends if the rate does not return |
| Consoles over TCP hardly moved | Their link estimate is their goodput | Half of the link counts as unused. Not measured by itself |

## Steps

Each row adds to the one above, on an earlier state of ordered service. Lite ran once per row, so a difference of 0.005 is noise.

| Variant | Lite: mean over the ordered limit; remote | Slowed: mean Last |
|---|---|---|
| Start | 1.126; 33% | |
| Early declaration (below), filling reports, returns | 1.120; 28% | 1.38 (20 seeds) |
| Held estimates, weighted draw | | 1.32 (12) |
| Half a link for a refutation | | 1.28 (8) |
| No budget | 1.123; 30% | 1.15 (12) |
| **A return may lose 10%**, with the unkept threshold of 1.1 below | 1.121; 28% | |
| Not kept: a remote margin of 50%, and a return may lose 20% | 1.115; 26%, but the longest fetch takes 119 s instead of 105 | |
| Not kept: remote offers only to routers with room | 1.159; 26% | |

So balancing between full regions gains 3% of the mean for 2% of the bytes.

## Results

On seeds that were not tuned to, except that seed 201 of the unequal ports showed the need for the limit of fivefold demand: it had a Last of 1.61. Rows with * ran before that limit.

| Case and seeds | Before | After |
|---|---|---|
| Main *: mean over the ordered limit; remote. "Before" is an earlier state of ordered service | 1.104; 32% | 1.097; 26% |
| Slowed, 41 to 60: mean and worst Last | 1.37; 1.85 | 1.19; 1.40 |
| Hot, 41 to 48: mean Last | 1.32 | 1.31 |
| Aggregation, 41 to 48: median and worst remote | 10%; 15% | 4%; **44%** |
| `unequal-ports`, 201 to 204: mean and worst Last | 1.09; 1.18 | 1.12; 1.19 |
| `hot-region` *, 201 to 204: mean and worst Last | 1.12; 1.14 | 1.12; 1.17 |
| `half-down` *, 201 to 204: mean and worst Last | 1.08; 1.10 | 1.08; 1.10 |

## Tried and removed

- **Declaring a file's size before its first generation.** At a crowded port, that generation takes up to 12 s, and until then the router sees no demand. This is why 72 consoles over TCP were
  slower than with `--service equal`, where they probe blindly. The early declaration lowered their Last from 1.64 to 1.40. But in the checker's `degraded` scenario of seed 8004632, a fetch then ended as
  unavailable in 2 of 120 timings, and in none without it. The cause was not found. The commit is "Declare a file's size before its first generation arrives".
- **No room behind a slow uplink,** when the links exceed a steady send rate although no face has data queued. Probes look the same, because they request 8% of what they declare. It needs the
  router's share of starved faces instead.
- **Remembering the rate of a port.** A slowed port that had recovered got a twentieth of the offers, and a restarted one, with the rate 0, got none.
- **A suspicion from 1.1 times the send rate,** and trials up to 90% of the link. Hot falls from 1.30 to 1.26, but routers with room suspect an overload twice as often.
- **128 s after a refutation.** It is too costly after a false one.

## 600 routers

570 edge routers with ports of 2 Mbit/s served 2,400 consoles that arrived within 10 s, so nearly all reports changed all the time. This ran once, before the last rules for refutations.

- The busiest link carried 16.7 kB/s of reports, and the mean link at most 12.8 kB/s. After 50 s, it was below 1 kB/s.
- Storing and relaying reports took about 12% of the simulator's 710 s of CPU time, which is about 0.4% of a core per router while they flowed. Drawing offers took 0.4%.
- **214 routers refuted their overload falsely,** and 130 consoles stayed on six collapsed ports. The limit of fivefold demand aims at that, but this run was not repeated.

## What stands in the way

- A refutation is a statistic of the send rate, and errs in both directions. A console knows more: whether its two faces share a queue.
- The first 2.5 s, and six consoles on a port for five, keep hot above 1.25.
- Metered links carry 12% of main's bytes. The library is not told which path is metered.
- `expected_end_s` predicts the bulk. In main, the backlog was within 10% of the missing bytes for most of the run, and after the last arrival it predicted 144 to 152 s. 90% had finished at 139 s and 99% at 154 s, but the last
  console at 180 s.
