# The limits that a crowd is measured against

## The problem

`fair_stretch` hid the two largest gaps of 0.4.0. It compares a run with equal shares, so it cannot show that equal shares are slow. It also counts only the home region's ports:
it was 0.62 for 100 consoles at one port beside 11 idle ones, which took 5 times longer than the hardware needed. It has no headers either, whose backlog grows while a port is
full, so a perfect run with arrivals over 300 s had a p99 of 1.56. We kept it, and added the two schedules of [testbed-limits.md](../docs/testbed-limits.md).

## Choices

| Question | Options | Choice |
|---|---|---|
| Who gets a share | Each interface, as in `fair_stretch`; each console | Each console. The order of service is per console, and a second link that gives a second share of the same port helps nobody |
| Max-min over several interfaces with different loss | A linear program; progressive filling in which a console's next interface starts when the previous one stops | The latter, in O(n log n). It is exact if a console's interfaces reach the same ports. Otherwise it keeps a share of a crowded port that exact max-min would give up |
| Deadlines | Projected at each instant, as a router must; the real finish in the fair schedule | The real finish. It needs one pass instead of one per step, and gives the same means (below) |
| Assigning consoles to ports | A fixed split; a maximum flow per step | One incremental flow, in the order of service. Each vertex remembers its last path, and a failed search closes its vertices for the step, so a waiting console costs O(1) |
| The backbone | The flow from the origins, as in `stretch`; caches too | Whole contents in caches too. Otherwise a late console behind a thin uplink gets a limit that the product beats severalfold |

A wrong guess: that deadline and laxity need no more rules. With three equal consoles on one port, the times were 1, 3 and 3 instead of 1, 2 and 3. The third loses its laxity
exactly when the second finishes, and one nanosecond of rounding let it suspend the second. Batches of events make that delay 0.1% per round of consoles. So a console with under 3% left
comes first. A real router has the same hazard.

## Checks

Unit tests have closed forms for laxity, loss, aggregation links, TCP flows, remote ports, faults and caches, and compare the pooled fair time with an exhaustive model on 30 random topologies.
We also ran an independent fixed-step model of one pooled port, with projected deadlines, on the same consoles. All figures are means in seconds, from fluid models, for one seed each.

| Consoles | Pooled fair: testbed / independent | Ordered: testbed / independent | ... which serves the shortest remainder first, after those without laxity | Worst ordered / fair time |
|---|---|---|---|---|
| 64 within 2 s, 8 times one port | 91.0 / 90.3 | 55.4 / 55.8 | 55.6 | 1.000 |
| 64 with two links and three sizes, four ports | 60.3 / 60.9 | 36.9 / 37.1 | 36.9 | 1.016 |
| 100 in one of 12 regions | 25.9 / 25.9 | 25.9 / 25.9 | 25.9 | 1.000 |

The fair times differ by up to 1% because the independent model shares wire bytes, and the testbed goodput.

The simulated 0.4.0 has an `ordered_mean_ratio` of 1.63, 1.65 and 3.76 on these three, and a p99 `pooled_stretch` of 1.01, 1.29 and 5.89.

## The cost of exactness

The fair time is exact while at most 32 fetches are connected through shared links. With more, events within 0.2% of the mean fetch duration are handled together.
For 80,000 clients, that made fair times 0.16% longer at the median and 1.1% at most than a tenth of that tolerance did. The model then takes 15 to 100 s of one core.

In the ordered schedule, a served client moves to another of its ports if that makes room for the next one, and TCP flows keep what they have in the pooled fair schedule.
If the pooled fair times have the lower mean, they are also the ordered times.
