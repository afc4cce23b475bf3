# A share beside TCP

**Problem.** Beside one download with the kernel's BBR, a console of 0.4.0 kept 7% of its link. The simulator's sweeps had not shown it. `bench/contention/run_links` now puts a real console,
or a router's uplink, beside the kernel's TCP on seeded links. A link is *starved* below 0.7 times the smaller of an equal share and what a BBR flow gets in the console's place. It is *excessive* if TCP loses
over 2 shares without random loss. Figures are measured on real processes unless they say simulated.

## Result

`run_links --max-mbps 200 --seeds 101 ... 148`, one run per cell, on links that were not used for tuning. The machine was busy, and the emulator was late in 26 of the 96 runs.

| | 0.4.0 | Now |
|---|---|---|
| Starved links, of 48 | 11 | 1 |
| Lowest share | 0.00 | 0.63, on a cellular link where BBR gets 0.95 |
| Beside one BBR download in a FIFO of over 90 ms | 0.25 to 0.69 | 0.83 to 0.84 |
| Excessive links | 4 | 6 |
| Most shares that TCP loses | 4.2 | 3.5 |

Of six more links of 470 to 890 Mbit/s, one was starved: 0.62 shares beside one BBR flow behind PIE, where BBR gets 0.90. We did not trace it. On the tuning seeds 1 to 32, 0.4.0 starved on 10 links,
and TCP lost up to 7 shares in both versions.

The simulated sweeps changed little (`sweep_sharing.py`, 16 seeds from 9001; the new build has the other changes of its day too):

| | 0.4.0 | Now |
|---|---|---|
| `mixed`: median p99; seeds above 1.25 | 1.28; 9 | 1.21; 6 |
| `mixed`: seeds that send over 2% too much | 11 | 14 |
| `competition`: lowest and highest share of a console | 0.15, 1.5 | 0.40, 3.2 |
| `slow-port`: seeds above 5% drops; slowest recovery | 3; 3.5 s | 3; 7 s |

## What a face can observe

A console ran at a fixed 37% of the link beside 1 or 2 flows, and at 22% beside 4 or 8, on 55 links of 8 to 100 Mbit/s, 10 to 150 ms, FIFO, CoDel and PIE. The last two columns are the flow counts that the growth of
the queue and the rate of loss events imply.

| Competitor | Loss | Range of the RTT, p10 to p90 | Count from growth | Count from loss |
|---|---|---|---|---|
| 1 CUBIC | 0 to 0.3% | 5 to 32% | 0.7 to 4.8 | 0.9 to 1.8 |
| 2 CUBIC | 0.3 to 0.4% | 17 to 35% | 1.3 to 1.8 | 1.2 to 2.2 |
| 4 CUBIC | 0.1 to 0.8% | 11 to 29% | 0.4 to 2.3 | 2.6 to 7.5 |
| 8 CUBIC | 0.1 to 2.7% | 13 to 29% | 2.4 to 7.5 | 5.7 to 10 |
| 1 BBR, deep buffer | 0 to 0.2% | 43% | 4 to 24 | 0 to 2 |
| 1 BBR, otherwise | 3 to 7% | 9 to 57% | 1 to 187 | 4 to 24 |
| 2 to 4 BBR, deep buffer | 0 to 1% | 25 to 47% | 9 to 53 | 0 to 11 |
| 2 to 4 BBR, otherwise | 5 to 15% | 5 to 65% | 3 to 11 | 8 to 32 |
| 8 BBR | 7 to 25% | 1 to 68% | 0.4 to 28 | 5 to 32 |

0.4.0 used the growth alone. It counts too few CUBIC flows, and any number of BBR flows. Loss events count CUBIC flows well. Nothing here counts BBR flows, but either high loss or a wide range identifies them.
The jitter between bursts does rise with their number (0.5 to 1.2 ms for one, 1.2 to 2.3 ms for eight), but a busy host has as much.

The goals leave a wide window: 35 to 40% of the link meets both beside 1 to 4 flows, and 18 to 22% beside 3 to 8. So the face assumes 1.35 flows unless the evidence says CUBIC, and never more than 4.5.
A wrong guess then costs a factor of 2.8 at most, where it had cost 7. With 1.55 flows, the console had 0.72 to 0.77 shares beside one BBR flow, too close to the goal.

## Each change

Simulated, 24 seeded links per class. Cells are the lowest share, and the links below 0.7 shares.

| Cumulative change | BBR | BBR and random loss | Cellular, BBR | Cellular, CUBIC |
|---|---|---|---|---|
| 0.4.0's estimator | 0.04; 12 | 0.04; 10 | 0.01; 24 | 0.01; 24 |
| The count above, and a link rate that is averaged over 2 s | 0.11; 5 | 0.14; 2 | 0.01; 10 | 0.01; 13 |
| A starved face needs two probes, and ignores the noisy share; modelled TCP shares the jitter | 0.02; 5 | 0.03; 2 | 0.41; 5 | 0.49; 3 |
| Modelled TCP sends bursts | 0.46; 1 | 0.73; 0 | 0.57; 4 | 0.49; 3 |
| 1.35 flows instead of 1.55 | 0.47; 1 | 0.71; 0 | 0.48; 4 | 0.54; 2 |

- With jitter, the link rate of the last 150 ms was often a tenth of the truth, and capped the share. That starved a console beside *any* TCP flow on a cellular link.
- Two faults were in the simulator. Its TCP packets bypassed the jitter, which biased the dispersion. And evenly paced flows kept a queue exactly full, which then dropped the second packet of each pair: 40% loss, where the kernel causes 5%.
- Capping the rate at 1.2 times the estimate lowered the excessive links beside CUBIC from 11 to 7. The delay law had taken what each loss released.
- Loss events alone took one CUBIC flow for five, because a face that has yielded sees each event with few packets; it stayed at 0.22 of the link. A narrower limit on the range cured that but made 13 links excessive.
  The count is now at most twice that from the growth (9 excessive).
- Four consoles on different links, each beside BBR, still had a `fair_stretch` of 1.64 (simulated; 8.0 in 0.4.0). Starved faces all have a flat signature, so they formed a group, and each waited for the others' mean.
  A face now ignores its hint if the pauses show no more than its own share, and then corrects its rate in one step: 1.43.
- The members of unconnected routers take each other for BBR. A count that grows with the square of the loss above 11% keeps their drops at 23% (17% in 0.4.0, 28% with a fixed count).

## A second attempt on the excess

On 48 further links (seeds 201 to 248, up to 100 Mbit/s), none was starved and 9 were excessive. All 9 had three or more flows: 6 BBR and 3 CUBIC; 5 behind a buffer below a third of the round trip, and 2 behind a policer.
We then chose 28 links without random loss, 25 of them with several flows, and ran each variant once.

| Variant | Excessive links, of 28 | Simulated, of 160 |
|---|---|---|
| As it is | 17 | 49 |
| The cap is 1.05 times the estimate instead of 1.2, and the variation of the delay excludes that of the base delay | 18 | |
| ... and a cap that falls by 20% in each period with loss at a long queue, and otherwise rises by 15% | 19 | 42 |

Neither was kept. One link varies by up to two times between runs, so the simulated gain may exist, but it is far from the goal. Traces show two limits of information:

- In a buffer of a few packets per flow, TCP refills the queue during each pause. The face measures 5 to 13% loss there, as it does on a private link with random loss, and keeps the link. If it did recognize the overflow,
  eight CUBIC flows would still cause the same loss as one BBR flow, and need half of its share.
- In a deep buffer, CUBIC has one loss event in 3 to 5 s. Six flows gave a count of 0.5 to 2.4 in their first 30 s.

The delay of the packet before each gap would tell an overflow from random loss without a pause. That is untried.

On an idle machine, 48 more links of up to 920 Mbit/s (seeds 401 to 448, 6 of them uplinks) had no starved and 6 excessive ones, both before and after the changes to [long paths](long-paths.md). No run was late.

## Not built

Emulating BBR would meet the lower goal by construction. But a BBR flow in the console's place got 0.27 to 5.7 shares, and our [BBRv3](congestion-model.md) exceeded 2 shares on most links.

## What stands in the way

- A port that falls to a twentieth of its rate drops 7.3% in one simulated seed (5.2% in 0.4.0; the goal is 5%). We did not find out which change causes that.
- Five or more BBR flows cannot be told from one, so the console takes 2 to 4 shares.
- Behind a policer, CoDel or a buffer far below the round trip, CUBIC leaves the queue empty, so no competitor is detected. The loss law's target of 1% then holds CUBIC to 12 packets. A face would need
  to measure congestion loss of 0.1% beside random loss of up to 10%. Loss that coincides with the peaks of the delay would serve for a FIFO; that is untried.
- If the contended link is faster than the console's own, the dispersion shows the wrong one, and the console keeps 43% of its own link.
- Simulated crowds beside BBR in short buffers get a median of 0.66 shares and at worst 0.2 (0.44 and 0.07 before), because most faces never see the buffer empty.

## The router ordered consoles that TCP limited

Figures in this section are simulated.

Four consoles on private links of 100 Mbit/s, each beside one BBR download, had a worst `fair_stretch` of 1.73 to 2.61 in 8 seeds. The goal is 1.5. We first suspected the controller's estimate of the share.
But with `--service equal` the same seeds had 1.32 to 1.40, and traces showed each face at its intended 43%. Each console declared its whole link, so the demand was 2.3 times the goodput, and the router took its idle port for full.
It then let one console wait for up to 20 s at a time, which helped no other.

A face that is alone beside a competitor now limits the declared rate to the share that it would take.

| The share counts | Seeds of that case above 1.5; worst | Mean ratio of 18 random crowds, against no limit |
|---|---|---|
| Never | 8 of 8; 2.61 | |
| While the face has a competitor | 0 of 12; 1.48 | +0.004, and worse in 11 |
| While the evidence is above 0.6, after three probes | 1 of 24; 1.53 | +0.002 |
| **From four probes, until three show none** | 2 of 24 and one at 1.50; 1.59 | +0.001 |
| From five probes | 3 of 24; 1.62 | Not run |

The first version cost crowds time, because faces at an ordered port take each other for TCP for a period or two, and the competitor's state outlasts that by seven periods. In a sample of 50 such false shares, none had the evidence of four probes.
On 24 seeds that no option had used, the final code has 1.34 to 1.47. The main job (`32-cores --time-factor 0.02`, 6 seeds) has a mean ratio of 1.126 instead of 1.124, and a p99 of 1.179 instead of 1.174.
Both differences are smaller than those between seeds, but a cost of that size is not excluded.

The rest of the stretch is the 43%, and the 4 to 6 s until a new face has detected its competitor. A router that starts to order within that time can still let a console wait.
