# Ordered service

Figures are simulated unless they say otherwise. `one-port` and `four-ports` are `scenarios/crowd-*.toml`. `shared4` and `shared8` are `one-port` with 4 or 8 consoles
on each link of 100 Mbit/s; in `shared8` the port is not full. Named ports and numbered seeds are those of `bench/links/sweep_ordering.py`.

## The problem

A full port was shared equally, so all consoles of a crowd finished late. In a rehearsal, consoles spent 40 to 58% of their time waiting for their share. `one-port` took
a mean of 90.5 s, where a fluid schedule that delays nobody takes 55.8 s. That schedule serves by deadline and laxity, with the finish under equal sharing as the deadline.

A prototype that was told the port's rate reached 57.5 s. It left four problems: a rate that is 15% too high lost the gain (86.5 s), estimating the rate from the peak gave a stretch
of 2.36 in `shared8`, waiting consoles stalled and opened TCP connections, and declarations were trusted.

## Waiting is cooperative

| Option | Result |
|---|---|
| The router sends 30 packets/s (prototype) | 4 to 16 stalls per run. Requests stay open and pin memory, and the controller measures a false rate |
| The router sends nothing, and the transport gets a waiting state | Not built. It changes both transports, the liveness rules and the consumer's timeouts |
| **The console drops the face from its route** | No change to a transport. Nothing is pinned, and the controller sees ordinary idle time |

A console that requests anyway gets the equal share, which an old console needs too. That also gives the bounded wait for free: after twice the announced time the console requests,
and `--timeout` applies. Demand and status are reliable messages, so TCP needed no code. The redundant copies of the fetch reports made up half of a waiting face's packets, and are off while it waits.

## Admission, or scheduling rates

| Design | `one-port` | `four-ports` | `shared4` | `shared8` |
|---|---|---|---|---|
| Equal shares | 90.5 / 1.06 | 60.9 / 1.19 | 90.2 / 1.07 | 102.7 / 1.08 |
| **Admit by link rates, up to 1.15 times the capacity** | 57.9 / 1.09 | 43.9 / 1.17 | 62.0 / 1.14 | 90.0 / 1.10 |
| Hand out 0.99 of the capacity in order, by what each face takes; limit the marginal one | 58.6 / 1.08 | 44.7 / 1.15 | 72.2 / 1.17 | 77.1 / 1.19 |
| Admit by link rates, but by measured rates during a dip | 62.0 / 1.08 | 44.7 / 1.17 | 61.9 / 1.15 | 90.5 / 1.10 |

Cells are the mean in seconds and the worst `fair_stretch`. The commit "Hand out the port's rate in order, as an experiment" has the last two. Its capacity comes from the same estimator, and never decays.
A loop on the queueing delay that all faces share was not built: behind policers, `--egress-limit` and a saturated CPU there is no such delay.

Scheduling rates is no faster, because admission already fills the port, and it cannot notice a capacity that grows. It keeps ordering behind full shared links, where the deadlines
are wrong. Admission also leaves the path of each packet unchanged.

## Learning the port

The router does not try to identify its port. It lowers the admitted demand for as long as the goodput stays at what equal sharing gave. Each row is one step, by itself.

| Step | Effect |
|---|---|
| Integral control on the send rate of the last 0.4 s, target 97% | `one-port` 58.0 at once, `four-ports` 57.1 |
| Count reported packets instead of sent ones | `one-port` **85.7**. The smoother signal showed that the dips are real: after a quarter of the consoles stop, the others need 0.3 to 0.5 s to take their rate. The loop took that for a lower capacity |
| Tolerate 20% instead | 42.1 in `four-ports`, still at a utilization of 0.97. So the feed-forward does the work, and feedback must act only on a lasting shortfall |
| Use the best quarter of a second in the last second | 57.7 and 42.9, but `shared8` swings, with a utilization of 0.89 and a stretch of 1.24 |
| Count goodput too, since the send rate includes the port's drops; halve the descent after each shortfall | Buffer of 3 ms: 57.8 to 42.9 s. Policer: 52.0 to 44.7 s. `shared8` 1.17 |
| Share equally after 0.7 s of shortfall at a load above 2 | `shared8` 1.08, `full-cells` 1.13 to 1.05 |
| All workers sample in the same rounds, and a peak must last two periods | With 3 workers on a fluid port, the gain rose from 1.14 to over 1.55. Skewed samples had inflated the peak by 5%, so every attempt failed. The simulator has one worker, and could not show it |
| Measure again if the goodput grows by 20%; a console with over 2 shares never waits | A private link beside one full shared link: 1.35 to 1.26 to below 1.2 (1.14 with equal shares) |
| Successes offset failures | Seed 19, whose port halves and recovers: 1.30 to 1.18 times the fluid schedule |
| A new model scales the debts to a sum of 0 | Seed 10, with a restart: 1.15 to 1.08 |

Wrong guesses:
- Consoles that see no queue went to the front of the order. Behind a policer nobody sees one, so they displaced each other. They now have a budget of their own.
- Ordering behind full shared links shortens the mean (77 s instead of 103 s in `shared8`), but one deadline model is wrong for many links, and the last console was 14% later.
- The constants hardly matter. On 10 seeds, a lowest load of 1.03, a tolerance of 5% or a stronger hysteresis each moved the mean ratio by less than 0.005. Deadlines that are 5% later gained 0.011, and cost 0.017 of stretch.

## False declarations

A table of debts per address was planned, and dropped: carrier NAT would pass one console's debt to another. A liar fetches its content once, so at worst 10% of the bytes move to the front, and laxity
protects the others. What must be bounded is a liar's effect on the *model*: the lead that a departed console keeps (at most what the router sent it), the backlog and the demand (4 times the upper quintile),
and the bytes beyond the declared size. On a fluid port, 9 kinds of lie by 10% of the consoles leave every honest one within 1.1 times its time under equal sharing. Overstated rates cost most of the gain (1.14).
A client that downloads without end under new fetch IDs keeps the front, as if it had opened several faces.

## Results

[performance.md](../docs/performance.md#ordered-service) has the figures. On real processes, the mean is 1.50 to 1.53 times shorter than with 0.4.0. In an earlier such run, a fetch spent 32% of its time at
the rate of its link, 54% waiting in the order and 12% sharing the port. With `--egress-limit`, 3 workers and 16 console processes, the 4 consoles of 0.4.0 took 30.6 s beside ordered ones, and 33.6 s with equal
shares (2 runs each). Fetches of 1 MB take 1.6 s in an ordered crowd and 3.4 s in an equal one (simulated).

## What stood in the way

[order-losses.md](order-losses.md) measures these causes, and replaces the descent of the load.

- **Several routers.** Random crowds on one port have a mean ratio of 1.05 to 1.2, and those on many ports with hotspots 1.3 to 1.66. `four-ports` varies from 42.5 to 45.3 s with the console's choice of routers; its limit is 42.7.
  Each router has its own deadline for a console, and they differ by 10 s and more, so a console is often served on one link only.
- **Full aggregation links** look like a port for as long as the served consoles happen to cover all of them. Utilization is about 0.97 both there and at a true port with few served consoles, so no threshold
  separates them. `shared8` has a mean of 82 s instead of 103 s, but its last console is 3% later, and the worst in `full-cells-mixed` up to 15%. Deadlines per group of faces would make ordering right there.
- **The release at the end of an attempt.** 300 consoles on three ports, of which one falls to a twentieth, send 1.17 bytes per byte instead of 1.11 with equal shares, and the worst port drops 12% instead of 6%.
  A second port stays overloaded after the release. Raising the load in steps gave 1.14 and 14%, and made `shared8` worse, so it is not adopted. Resumed faces should probably restart under the joining limit.
- **The start.** A newcomer needs about 1 s to measure its link, and 1 to 2 s to reach it. That is 3 to 5 s on fetches whose ordered time is 5 s, and nothing on a patch of 6 GB.
- **Fair queueing** at the port makes the dispersion of a burst show the share instead of the link.
