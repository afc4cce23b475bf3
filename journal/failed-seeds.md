# Telling a fix from a change of timing

All results are simulated.

Any change of the code gives a seed another trace, so a rare failure seems fixed although it has only moved to another seed. Three seeds that failed
around `dabc540` all passed at `3096176`, although the causes of at least two remained. Reverting nine earlier commits one by one brought back neither 8004382 nor 8004632.
Running one scenario with many timer resolutions brought back 8004632 at once, so that is now `check --timings N`.

## The seeds of 3e2d03f

Failures in 64 timings at `3e2d03f`, with each part of `8473c39` alone. The last column has 32 timings, with all later changes.

| Seed and scenario | Cause | No fix | A | B | C | Now |
|---|---|---|---|---|---|---|
| 7206369, `degraded`: timeout | A quarantine moved a router's whole backlog to its slow parent, past the request window, and stalled misses waited behind it | 9 | 0 | 0 | 8 | 0 |
| 5208032, `degraded`: 17.0 s for an ideal time of 2.8 s | 1.6 s of corruption idled the fast parent for the whole quarantine | 1 | 0 | 0 | 0 | 0 |
| 5200301, `udp-blocked`: timeout | A TCP face is silent while it retransmits. The console then abandoned its requests, and discarded the slices that followed | 2 | 2 | 2 | 0 | 0 |
| 5206087, `shared`: 14.0 s for a fair time of 2.0 s | A private link with jitter followed a group's rate; see [crowd-membership.md](crowd-membership.md). Groups now come from [probes](bottleneck-probes.md) | 11 | 14 | 11 | 9 | 0 |

A: demand that a quarantine frees waits for a request window. B: a quarantined neighbor can be a faster detour after 2 s. C: a console keeps the requests
of its only hop while that is silent. One failure in 64 cannot tell the parts apart for 5208032; `RouterFaultTest.QuarantinedParentIsUsedAgainAfterAShortFaultIfTheOtherIsSaturated` tests its cause directly.

## One loss burst ended start-up

8013596, 9202855, 9203689 and 9205011 took 2.0 to 2.6 times their loss-free time. In each, a burst among the first 40 packets ended start-up at a fifth to a third of the link rate.
The exception for early bursts required a path without jitter. The loss law then needed 10 to 20 s to climb with an empty queue, because the noise of its baseline is as large as its target.

Of 4,034 pairs with 10% burst loss, the 48 worst chose the design:

| Option | Mean ratio | Above 1.5 | Worst |
|---|---|---|---|
| Before | 1.55 | 22 | 2.61 |
| Reset the loss law's boost only for a significant gap rate | 1.51 | 21 | 2.07 |
| Four times the noise allowance in the boost | 1.51 | 20 | 2.25 |
| A gap counts as at most 8 packets | 1.43 | 16 | 1.86 |
| At most 4 packets | 1.22 | 4 | 1.70 |
| The early exception also with jitter | 1.21 | 3 | 1.63 |
| The longest gap of the window does not count | 1.22 | 3 | 2.00 |
| **Both of the last two** | 1.18 | 1 | 1.74 |

Our first guess was the slow climb, and the two options for it gained almost nothing. A cap on gaps would hide a queue that drops the tail of each burst.
On all 4,034 pairs, one instead of 22 now exceeds 1.5. At first both rules applied only without a rate hint. On 96 seeds of `sweep_sharing.py --suites mixed`:

| | p95 stretch | p99 | Worst drops |
|---|---|---|---|
| Before | 1.213 | 1.345 | 24.5% |
| Without a hint | 1.216 | 1.356 | 24.8% |
| Always | 1.230 | 1.355 | 33.0% |

9301359 then showed the same fault in a group: two bursts ended the start-up of a joining flow at 45 of 1,600 packets/s, and it took 30 s. With the retuned loss law that
was in progress then, 8 of 96 timings still failed, and none once the longest gap never counted. That left the sweep unchanged (p95 1.201 to 1.202, worst drops 32% to 31%),
so only the early exception depends on the hint now.

The climb remained [slow](#the-loss-law-did-not-climb) after a real reduction. In 9220044, an uplink needed 14 s from 26 to 190 packets/s after a series of MTU faults.

## A corrupting router took the requests of an intact one

In 8004632 a console has a router that corrupts every slice, and an intact one with a 3 MiB cache behind a 2 Mbit/s uplink. Only its oldest request stayed at the intact router.
The others moved at once, and each cancellation lost its turn there. Generations reached that router's parent, but not the console.

| Which requests wait before they move to a quarantined hop | Failures in 240 timings |
|---|---|
| The oldest | 18 |
| The oldest, and those with a mismatch | 4 |
| **All** | 0 |

On 472 other `degraded` seeds with corruption, no outcome changed, and 166 of 2,097 fetches changed their time, by -0.2 s on average.

In 9300348 both routers were quarantined, and the slower one had stopped corrupting. The rule exempted quarantined hops, so each attempt moved to the corrupting router
at once. The hop with the older wrong slice now counts as intact: 0 instead of 8 failures in 64 timings.

## Expedited misses were not in order of arrival

In 9305249, five consoles with ten faces share an uplink of one generation per second, and the console with one face timed out. We first took it for plain overload. The trace
showed two causes. Consoles that move requests between their faces got another miss expedited with each move. And expedited generations were in order of arrival only within
a content, so one waited 10 s while six later ones of a heavier content passed it.

| Change | Failed timings |
|---|---|
| None | 6 of 12; 21 of 48 with the retuned controller |
| A face waits for one expedited miss at a time | 5 of 48 |
| One order across all contents | 6 of 96 |
| **Both** | 0 of 96 |

## TCP consoles

In 9403007, 24 UDP faces of 50 packets/s held 20 ms of queue at a PIE with ECN, whose probability therefore stayed at 1. The faces ignored marks above 90% as those of a broken path,
and the queue dropped every packet without ECN, so a TCP console never connected. Such marks now count while the queue exceeds 5 ms: all 32 timings pass, instead of 0 of 8.

In 9402919 and 9407703 one router waits forever for a corrupting parent, and the intact path is TCP over burst loss. Its rate estimate fell to about 10 packets/s, so requests stayed at the waiting router.

| Failures in 32 timings | 9402919 | 9407703 |
|---|---|---|
| The idle time after a Nack no longer counts as a pause | 26 | 14 |
| One pause also ages the meter by at most one round | 3 | 6 |

That was not enough. A request moves only after it has waited as long as the target's estimated transfer, and a face without requests cannot correct its estimate.
[tcp-transport.md](tcp-transport.md#a-rate-estimate-that-collapsed) has the fix, also for 9510247.

## Waits for owners blocked routers with small caches

In 9404770 and 9400003 (`degraded`), late consoles took 11 to 17 s for ideal times of 1.4 to 2.6 s. We guessed slow detours or repeated fetches. A trace of all requests
showed waits for the owners in a peer group. A router with 2 MiB of cache admits four misses at once. In 9404770, a router with a next hop of 2,800 packets/s
requested generations from an owner with an uplink of 210. The owner's only detour was that router, which already waited for them. Each such miss kept one of the four
admissions for 2.6 s, and then arrived from the idle next hop in 0.2 s. The limit of that wait, the time for 32 generations, assumed that other misses proceed meanwhile.
In 9400003, an origin's failure leaves three such routers with uplinks of 220, 280 and 1,230 packets/s, and their waits for owners reached 4 s.
With 64 MiB caches and no other change, the late consoles of both seeds take 1.5 to 2.1 s.

Times are medians of 8 timings for the console `late`.

| Option | 9404770 | Failed timings | 9400003 | Failed timings |
|---|---|---|---|---|
| Before | 11.5 s | 9 of 12 | 16.6 s | 10 of 12 |
| The wait is the next hops' time for the admitted misses, at most 32 | 4.1 s | 0 of 12 | 10.9 s | 3 of 12 |
| The same, and at most half of the admitted misses wait at one neighbor | 2.9 s | 0 of 24 | 9.5 s | 1 of 24 |
| Routers with less than 16 MiB ignore owners; two tests of peer groups fail | 1.8 s | 0 of 12 | 6.7 s | 0 of 12 |
| **The wait is at most 125 ms times the limit of admitted misses** | 2.6 s | 0 of 48 | 7.4 s | 0 of 48 |

The cost is more copies: origin amplification in 9404770 rose from 2.6 to 3.2. On 200 other `degraded` seeds it rose from 4.50 to 4.53, and the mean time of 825 fetches
fell from 3.97 to 3.93 s. Nine became at least 1.5 times faster, and one that much slower. The trace of `scenarios/peered-small-caches.toml`, with 100 MiB caches, is unchanged.
9400003 still takes three to four times its ideal time; that remainder is not traced.

## A short corruption cost a console its fast path and a second download

In 9504104 (`shared`) the late console took 17.7 s for a fair time of 2.7 s. We suspected its controller, but it got exactly its eighth of a saturated egress link.
The seven earlier consoles should have left by then. Their other router had corrupted for 2.7 s, and the trace showed three causes:
- A console never retried a quarantined router while another one worked. Only routers did.
- Most incomplete generations already had wrong slices. The slow path completed each, and then supplied it again.
- Such a slice was identified up to 10 s after its arrival, and counted as new evidence.

The sum is over the times of all nine fetches that must succeed. Each row has 12 timings.

| Step, each on top of the previous | Failed timings | Sum | Worst time over the limit |
|---|---|---|---|
| Before | 5 of 8 | | 1.13 |
| After the retry delay, the router gets new generations | 3 | 141 to 185 s | 1.06 |
| Requests also move to it, unless they have slices of another hop | 0 | 127 to 157 s | 0.97 |
| **A quarantine removes the router's slices, and old mismatches do not delay the retry** | 0 | 61 to 86 s | 0.71; 0.79 in 96 timings |

The second step alone would have passed. On 257 other `shared` and `degraded` scenarios with corruption, the sum fell by 1% on average; it fell by over 20% in four, and rose by at most 17%.
We did not build a shorter quarantine: the router would get a share of every generation, so each retry of a lasting fault would waste the slices of the intact paths.

## A router that corrupts a quarter of its slices

In 9513043 two fetches were still verifying generations at 120 s. Their only router corrupts 23% of its slices, where half of all corrections failed.
[error-location.md](error-location.md#cancelling-errors) has the fix. In 96 timings the last fetch now ends by 64 s.

## A refetch alternated between two slow faces

With 3 failures in 10,000 seeds, a sweep finds little. We therefore also ranked all runs by how close they came to each limit, and traced the closest.
In 10004859 (`shared`) a console used 79% of its allowed time. After a mismatch one face supplies a generation. Its requests were moved because a fast face was idle, but then went to
the face with the lowest latency, which was as slow as the first. Each was cancelled again within a round trip, so the console received 10 slices per second for 7 s.
A move now goes to its target. The worst of 24 timings fell from 90% to 25% of the allowed time.

## The loss law did not climb

In 7700137 (`udp-blocked`, but its late console uses UDP), 10007392, 10009263 and 10030021 (`shared`), a console joins a link with an AQM and becomes loss-limited at about 100 packets/s.
It stayed near that rate for up to 10 s after the others had left. A lone console on 10 Mbit/s with CoDel and ECN, whose link ran at 3% for 3 s, needed 14 s to return. There were four causes:
1. The step was a multiple of the target loss, which falls as the rate rises.
2. The decayed count of ECN marks never reached 0, so one mark left the flow congested for good.
3. PIE kept marking for 4 s after its queue had drained, and each mark reset the step.
4. A baseline that is too low by one standard error looks like loss above the target. Only a large group averages that error out.

The seeds' entries are the worst time over the limit, in 16 to 32 timings. The lone console's is the worst of 100 seeds, for an ideal time of 10.2 s.

| Fixed causes | 7700137 | 10007392 | 10009263 | Lone console |
|---|---|---|---|---|
| None | 1.18 | 1.13 | 1.47 | 22.7 s |
| 1 and 2, with a retuned baseline | 0.82 | 0.80 | 0.96 | 22.7 s |
| Also 3, and 4 for flows without a hint | 0.84 | 0.75 | 1.39 | 19.5 s |
| **Also 4 for flows that lose less than 5%** | | 0.72 | 0.95 | 16.2 s |
| The same up to 10%; a group on a short buffer drops too much | | 0.75 | 0.94 | 16.2 s |

Ignoring all marks while the queue is empty broke `MarksLowerTheRate`, so they are forgotten only after a queue of over 5 ms has drained.
10009263 remains close to its limit: at 100 packets/s one loss window lasts 0.7 s, and the step needs several to grow.

## Others

| Seed | Finding |
|---|---|
| 8004382, `degraded`: a slow fetch | Not reproduced in 600 timings at `dabc540`, or in 160 later. The late console takes 3.4 to 10.5 s. In the slowest of 400 timings its router kept four windows of requests at a 2 Mbit/s owner, beside a faster detour. That is the wait for owners above. With its limit, the slowest of 400 timings takes 37% of the allowed time |
| 550176, `degraded`: timeout | Starvation in admission queues; see [detours.md](detours.md#ending-the-starvation). None of 176 timings fails |
| 10008773, `udp-blocked`: 8.2 s for an ideal time of 0.4 s | Not traced. Its only intact path is TCP, as in 9402919. With the corrected TCP estimate, the slowest of 12 timings takes 32% of the allowed time |
| 10050771, `degraded`: timeout in 1 of 16 timings | **Open.** Faults leave a console without a stable route for 7 s of its 12. Its stalled misses then queue behind those of three other consoles, on an uplink of one generation per second. Each Nack and reconnect had restarted the wait after which a miss is expedited |
| 9220044, `degraded`: 17 s for an ideal time of 1.6 s, in every timing | A fault of the checker. The only origin with a fast link had missed the upload, and replicated it over the same slow link as the console. The time limit now leaves out an origin whose disk lacks the content when the fetch starts; the fetch must still succeed |
| 9203341, `udp-blocked`: 13.6 s for a fair time of 2.0 s, in 4 of 32 timings | UDP faces got 20 packets/s beside six TCP faces of the same router, on an egress link with CoDel and ECN. With the retuned controller, 96 of 96 timings pass |
| 9306417, `shared`: 22 s for a fair time of 3.7 s, in 2 of 12 timings | Not traced. With the retuned controller, 48 of 48 timings pass |

At `cb29d52`, 3 of 10,008 fresh seeds from 9500001 failed: 9504104, 9510247 and 9513043.
During the fixes above, about 19,000 further seeds ran on successive versions, and 10008773 and 10009263 failed.
At `0737ffa`, none of 10,000 fresh seeds from 11100001 failed.

`RandomMeshTest/5` once had a gap of 1.17 s, and passes again only because the timing changed. One burst of 14 packets had dropped a restarted router's resets.
The client's probes were 55 ms apart instead of 15 ms. [Another seed](bugs/transfers/mesh-fault-stalls-fetch-over-one-second.md) later showed that interval to be the budget for packets during an outage.
