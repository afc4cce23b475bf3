# One selector for routers and transports

## Problem

Three kinds of trial and two throttling probes, with 94 constants, changed one record per router. A port that fell to a twentieth dropped 28 to 35%
of its packets, and consoles on a congested link followed each other to TCP. Now each endpoint has one state. A path without progress races its
endpoints, and any other path repeats one cycle of a probe and a handover.

## Method

Everything is simulated, with the congestion controller of `955ed7b`. Tuning used seeds below 100. Each cell is a mean over the seeds.

| Column | Scenarios | Figure |
|---|---|---|
| Shares | 12 odd seeds of `sweep_sharing.py --suites minority` | Shares of a link for a console with four routers |
| Drops | 20 seeds of `slow-port`, with at most 60 consoles and 150 Mbit/s | Drops of the slow port (seeds above 5%) |
| Spread | 2 seeds of the 8 cases of `sweep_routers.py`, with 10 routers and 40 consoles of 5 Mbit/s | p99 `fair_stretch` |
| Release | 4 seeds of `release-contended.toml` with 4 edges, 40 consoles, 100 MB, one crash, one slow port and clock steps | p99 `fair_stretch` |

Unrelated changes moved Shares by 0.06, Spread by 0.015 and Release by 0.03, so smaller differences are noise.

## Constants do not resolve the trade-off

Each row from the third changes the second by itself.

| Variant | Shares | Drops | Spread |
|---|---|---|---|
| The trials | 1.18 | 36% (19) | 1.190 |
| The cycle, `f7aa1a7` | 1.29 | 12% (11) | 1.198 |
| A probe stays at 10% of the goodput | 1.28 | 14% (13) | 1.223 |
| ... for five rounds | 1.11 | 17% (14) | 1.254 |
| One face instead of two on a link that is not full | 1.32 | 10% (9) | 1.250 |
| Up to 12 s between cycles | 1.29 | 12% (11) | 1.200 |
| At most two faces, so no probe beside two | 1.12 | 7% (5); 4 ports recover late | 1.232 |
| No probes of other routers | 1.09 | 26% (16) | above 6 |
| At least 25 packets/s per face instead of 10 | 1.31 | 17% (12) | 1.193 |

A trace showed the cause. On a shared link, the other flows yield at once, so every probe adds goodput, and its limit grows with what it adds. The
controller's joining limit should have prevented that. But a rate-limited face reported a private link, and so got no hint.

## Changes of mechanism

| Variant | Shares | Drops | Spread |
|---|---|---|---|
| **A rate-limited new face gets the hint** | 1.07 | 4.8% (7) | 1.188 |
| That, and a probe ends at once if the hint is below the path's goodput | 1.09 | 6.3% (9) | 1.202 |
| The same with a margin of 5% | 1.09 | 6.5% (8) | 1.210 |
| **The hint, and a face that delivers little or loses much closes in any round** | 1.13 | 3.4% (2) | 1.201 |
| That, without comparing the probe's queue with the active face's | | 12% (9) | 1.213 |
| That, with 12 s instead of 8 s until a congested router's next probe | | 3.2% (3) | 1.210 |
| That, with the same fraction and round limit for probes and handovers, which was kept | | 2.8% (3) | 1.200 |
| **The final selector** | | 3.9% (3) | 1.199 |

A congested router also stays the path's first one. Otherwise consoles with full links never returned: `restored-egress` of `measure_router_changes.py` took over
22 s in three seeds, and now takes 4.5 to 7 s. That fault showed on the seeds from 5001, so this one figure is not independent of them.

On the seeds from 5001, with the default limits:

| | Shares | Drops | Spread | Release | `mixed` with several routers: p99; sent / required |
|---|---|---|---|---|---|
| The trials | 1.23 | 29% (18) | 1.143 | 1.194 | 1.254; 1.076 |
| The selector | 1.15 | 3.4% (2) | 1.185 | 1.214 | 1.261; 1.049 |

Spread and Release predate the last change. The trials spread these short fetches better, and sent more bytes for it. With 80 consoles and 500 MB, Release is 1.09, 1.11 and 1.13.

## Wrong guesses

- **The hint is a price, so a probe needs no Data.** It gained nothing over the joining limit, as the table shows.
- **A probe of TCP should get the hint too.** It then stayed at a fraction of the throttled UDP rate, and the path never fell back.
- **Both links of a console should be one flow,** because they cross the same ports and fair time is per console. Adding the other link to the coupled rate
  changed Release from 1.19 to 1.26: a hotspot took its whole link, which the sum made look private. A separate term, only in the pulses and reports, changed it from
  1.20 to 1.29, or 1.24 with a weight of 0.7. Faces with 5 ms of jitter may find no group and so not yield; that is a guess. Without coupling, consoles
  with slow policers finish about 6% later than those with fast ones.
- **A slowdown during a handover means that the link has changed.** TCP delivers in bursts, so each noisy round restarted the handover with a lower
  reference, down to 60% of the link. Such a handover now fails.

## Returning from TCP on a shared link

On real processes, 30 consoles shared 30 Mbit/s with three short BBR downloads. Some fell back to TCP, where one took up to 12 shares. UDP could never deliver 45% of that,
so they stayed.

| Variant | TCP's part of the link from 15 s after the last download, by run |
|---|---|
| UDP must deliver 45% of the goodput | 22% |
| That, and no fallback while UDP rises | 40%, 43%, 0% |
| **UDP without a policer or a queue of its own always replaces TCP** | 5%, 2%, 0%, 0%, 0% |

The wrong fallback itself still occurs. The simulated figures in this entry predate this change.

## A short queue with only TCP consoles

10 to 100 consoles without UDP, behind 2 to 10 ms of buffer, with the simulator's model of TCP: all fetches of five runs completed. In the worst run, the six slowest
consoles were active in every second. The queue dropped 23 to 31%, and the highest `fair_stretch` was 5.6, for an early console with a fair time of 4 s. On real processes, 30 consoles behind 30 Mbit/s and 5 ms all completed, with 31% drops and a `fair_stretch` of up to 4.7.

## From 51 constants to 33

Most of the removed constants were one concept with several values, such as three delays of 1.5 to 2 s. Four are now a double or a half of another one. No mechanism
could be deleted without a loss. Tail is the mean `fair_stretch` of each seed's slowest tenth, with at most 60 consoles and 150 Mbit/s. Its noise is about 0.02.
Each row changes the first by itself, on seeds below 100.

| Variant | Tail of `mixed` | Tail on full ports | Shares | Drops |
|---|---|---|---|---|
| 51 constants | 1.231 | 1.201 | 1.22 | 3.9% |
| No comparison of the probe's queue | 1.226 | 1.209 | 1.22 | 8.9% |
| No `kMaxDetourTime` | 1.231 | 1.201 | 1.22 | 3.2% |
| Up to 32 s between cycles, unless the first router is missing | 1.234 | 1.225 | 1.24 | 1.8% |
| Probes also while the goodput rises | 1.250 | 1.203 | 1.15 | 2.2% |
| At least 20 packets/s per face | 1.233 | 1.225 | 1.20 | 5.2% |
| Two coupled faces on a full link too | 1.221 | 1.214 | 1.23 | 3.9% |

Removing `kMaxDetourTime` was a wrong guess from 14 seeds. With 42, and the shared constants, it raised Drops from 5.0 to 6.3%: the probe of a slowed port sees the standing queue as
its lowest round trip. Keeping one face instead of two on a link that is not full raised the tail of Release from 1.19 to 1.43. Keeping three or four gained nothing.

A console with a full link has no reason to leave a full port, so it slows the consoles that list no other router. Two coupled faces improved the slowest of those from 1.46 to 1.14 in one
seed, from 1.51 to 1.39 in another, and not in a third. That would double the faces of every router, so it was not kept.

On the seeds from 5001, with the controller of `97c8f73`:

| Constants | `mixed`, 24 seeds: p50; p95; p99 | Tail on full ports; of Spread; of Release | Shares, 80 seeds (misses) | Drops, 70 seeds |
|---|---|---|---|---|
| 51 | 1.068; 1.194; 1.420 | 1.170; 1.141; 1.206 | 1.11 (16%) | 4.2% |
| 33 | 1.068; 1.206; 1.336 | 1.178; 1.156; 1.205 | 1.13 (25%) | 3.8% |

## Faults that one seed had hidden

- **A probe delayed the failover.** A router's failure first looks like a slowdown, which starts a probe at 8% of almost no goodput. Its few slices counted as progress.
  For 12 of 43 failure times, no generation completed for 1 to 1.5 s. A probe now has no limit while no other endpoint delivers, which leaves one time with 1.004 s.
- **A TCP probe hid the policer** that had caused it, because its burst built a queue. The next probe came a minute later. A policer now counts for 2 s, and its
  burst no longer ends the use of TCP. The seeds that fail `FallsBackDuringAFetchAndReturns` with a policer fell from 8 to 2 of 20.
- **Every console of a full region probed the same bootstrap router,** which was first in its table. In a simulated release, two such routers carried 10% of all bytes. Remote routers are now
  probed in random order, and bootstrap routers never. They carried 0.2% in a measured release.
- **A flash crowd probed TCP while it arrived,** because a falling share looks like throttling. Some consoles stayed on TCP with three shares. A face in a group no longer probes.

## Sensitivity

With `measure_sensitivity.py --group-size 4`, 2 of 68 changes failed a test. One showed the delayed failover. The other raised `kFallbackGain` to 2.64, close to the gain
of 2.86 that a shaper at 7 of 20 Mbit/s allows; it now follows from the tolerance.
