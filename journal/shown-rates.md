# A console waits only on the rate that it has shown

Figures are simulated unless they say otherwise. "The comparison" is `bench/links/compare_service.py`. A console's *ratio* is its time over the larger of its time with equal service and its fair time.
[idle-ports.md](idle-ports.md) has the other half of this change. `one-port` is 64 consoles at 8 times one port, and "16 consoles" is the crowd of `OrderedServiceTest`.

## The problem

A console waited until its declared rate just met its deadline. The wait kept that rate from being tested, so a console behind a policer or on a shared line took up to twice its fair time. The model of equal sharing
used the same rates, and so understated the share of everybody else.

## The rule

A console has two laxities: by its declared rate, and by the highest goodput that it has had for 0.5 s. When the second falls to 0, it is served ahead of its turn until it has shown two shares. At -15% of its fair time, it is served in any case.
If it cannot show more, it stays served, so a crowd about which nothing is known ends in equal sharing. This replaces the single check of long fetches.

The model takes a measured limit for the declared rate, divides a line among the consoles of one address, and gives each link a share. The service time counts only the share that the consoles without laxity leave.

## Options for the check

A check delivers bytes early, which costs about half of their time in the mean. The cells are means in seconds; 0.5.0 has 22.1 and 26.5.

| Check | 16 consoles | ... on a host that stalls |
|---|---|---|
| In addition, at three shares, until it has shown 2.5 | 27.0 | 29.8 |
| ... with a timeout of 1.3 s, and no bypass check for the consoles that were there under equal sharing | 24.5 | 29.2 |
| ... displacing the served consoles, and at once for a new fetch | 24.1 | 28.4 |
| ... at the full rate, and admitted by declared rates | 23.5 | 28.2 |
| **... and a plain file is declared before its first generation is complete** | 23.6 | 27.0 |
| No checks, with that declaration | 22.0 | 25.6 |

Wrong guesses:

- **That a slow check is cheap.** Checks in addition squeeze each other, show little, and must be repeated. After each wait begins, a console's open requests are also answered for another second.
- **That admission should count at most twice the shown rate.** It helped behind policers, but every fast console then displaced the others in steps.
- **That a served console below its modelled share is at its limit.** At a slowed or stalling port all are, and each lower count admitted more: `one-port` took 66 s instead of 60. A limit now needs other consoles that
  receive more at the same time, and a maximum needs a steady port with room.
- **That a console may resume at the served share.** 16 consoles on one link then flooded it. The start rate is now bounded by the measured limit.

## Results

Seeds 1 to 60 guided the design. The second column precedes the median in the bypass check.

| | 0.5.0 | Now |
|---|---|---|
| The comparison: p99 and maximum of the ratio | 1.75, 4.70 (seeds 1 to 120) | 1.25, 1.59 (seeds 1 to 60) |
| ... ratio of the means, and its worst seed | 0.92, 1.26 | 0.94, 1.02 |
| `one-port`, 3 seeds: mean in s; worst `fair_stretch` | 57.3; 1.07 to 1.13 | 58.8; 1.08 to 1.20 |
| Four ports, and consoles with two links, 3 seeds | 37.8; 1.15 to 1.25 | 41.1; 1.14 to 1.21 |
| One hot region: mean in s | 27.9 (3 seeds) | 28.5 (1 seed) |
| Half of the routers down: mean in s | 20.7 (3 seeds) | 23.9 (2 seeds), and 22.5 without checks. The rest was not traced |
| The main job for 32 cores: `ordered_mean_ratio` | 1.093 | **1.204**, in one seed. It misses the goal of 1.15, and the cause was not traced |

Of the other seeds, only 102, 108 and 114 were run. Their worst ratios were 2.3 to 4.7, and are now below 2. The variants with TCP and discovery have not been run.

## The main job on real processes

Measured on real processes, on a 32-core AMD EPYC virtual machine that ran nothing else. 0.5.0 (`fe78e7ec`) and `e06dbfb8` ran alternately, each with its own testbed, on a seed that no design had used:

    bench/links/write_release.py 32-cores --without-limits --seed 7351 > release.toml
    build/bin/rankcast-testbed run release.toml --threads 20 --realtime --report report.json

Both testbeds computed the same limits: 54.1 s for the ordered mean, and 156.0 s for the last console. All six runs were valid, with a p99 lag of 0.7 ms. None of the 603 fetches of any run failed.

| Run | Build | Mean, s | `ordered_mean_ratio` | `pooled_stretch`: p99, maximum | Last / limit | Sent / content | Other regions | Metered | Gbit/s per router core | Gbit/s per core |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 59.2 | 1.093 | 1.150, 1.21 | 1.036 | 1.085 | 22.5% | 13.0% | 3.11 | 0.89 |
| 2 | `e06dbfb8` | 65.7 | 1.214 | 1.185, 1.30 | 1.051 | 1.087 | 23.7% | 15.1% | 3.08 | 0.86 |
| 3 | 0.5.0 | 59.0 | 1.089 | 1.133, 1.19 | 1.048 | 1.085 | 23.0% | 13.0% | 3.45 | 0.97 |
| 4 | `e06dbfb8` | 65.7 | 1.214 | 1.215, 1.41 | 1.036 | 1.086 | 22.7% | 14.9% | 3.20 | 0.89 |
| 5 | 0.5.0 | 58.9 | 1.089 | 1.125, 1.15 | 1.019 | 1.085 | 24.0% | 12.9% | 3.39 | 0.95 |
| 6 | `e06dbfb8` | 66.0 | 1.219 | 1.161, 1.25 | 1.049 | 1.086 | 22.0% | 15.2% | 3.45 | 0.97 |

By the medians, the mean fetch takes 11.5% longer, close to the simulated 1.093 to 1.204. It **misses** the goal of 1.10 and the scenario's criterion of 1.15 in every run. The p99 rises from 1.13 to 1.19,
and run 4 misses its goal of 1.20. Metered links carry 15% of the bytes instead of 13%. The ranges of the last console and of the rates per core overlap.

The builds differ by all fixes since 0.5.0, so these runs do not show how much of the cost is due to the rate checks.

## Open

An independent model tester found these on real processes, after the change. Each is a case in `tests/e2e/cases/ordering` that is expected to fail.

| Case | Result | Likely cause |
|---|---|---|
| `policer-burst-at-full-port` | 70 s, against 44 with equal service and 81 in 0.5.0 | A check of 0.5 s measures a bucket of 600 kB, which each wait refills |
| `shared-line-with-several-addresses` | 64 to 72 s, against 47 to 52, and 41 to 72 in 0.5.0 | Each console is checked alone, and shows the whole line |
| `third-bypassing-console-waits` | 66 s, against 43, and 78 to 82 in 0.5.0 | The bypass check is not repeated, even if it could show nothing. One such console is also missed in 2 of 8 simulated seeds |
| `checks-delay-short-crowd` | A mean of 18.0 s, against 15.2 in 0.5.0 and 23.0 with equal service. 14 fetch processes took 35.1 s instead of 28.5, and 42.5 with equal service | This is the cost of the change: the checks take the same time for any size |

The same tester measured the cost of the later start. At 1.7 times the port, fetches of 0.8 MB take 5.0 to 5.5 s, as with equal service, instead of 4.3 to 4.6 s.
