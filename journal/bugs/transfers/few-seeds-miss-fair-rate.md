# A few seeds miss their fair rate

Case: `few_seeds_miss_fair_rate`. It is open. The [seeded tests](../../seeded-tests.md) require a goal only of most seeds, and `RANKCAST_SEED_COUNT=20 congestion_test` lists the others. All results are simulated.

The collapses that an earlier controller had are gone in these 20 seeds: two faces share a queue of eight packets, and 100 ms of jitter leaves the link full. These tests still have failing seeds:

| Test | Failing seeds of 20 | Worst result | Goal |
|---|---|---|---|
| `SendersWithUnsynchronizedClocksDoNotCollapse` | 1 | The slowest face has 0.13 of the mean rate | 0.3, and 0.15 for every seed |
| `RecoversFromASlowdownWithMarks`, 5 Mbit/s | 4 | 9% of the link, 5 s after the slowdown | 90% |
| `FollowsRateChanges`, 5 Mbit/s | 5 | 73% of the link | 90% |
| `SlowerPolicersOfOtherFacesDoNotReduceTheRate`, 30 Mbit/s | 1 | 76% of the link | 95% |
| `SharesAShallowBufferWithCubic`, 5 Mbit/s, and `SharesADeepBufferWithCubic`, 100 Mbit/s | 4 each | 0.33 from an equal share | 0.24 |
| `GroupSharesABufferBelowItsTargetDelay` | 7 | The slowest face has 0.68 of the mean rate; 8.0% drops | 0.75; 7% |
| `NeighborsWithUnsynchronizedClocksShareALink` | 2 | The slowest face has 0.73 of the mean rate | 0.75 |
| `GroupSharesAPolicer` | 2 | 5.6% drops | 5% |

The case runs the first two, which are the largest deviations.

**Cause.** We traced none of these seeds. In the first test no pause empties the queue, because the routers probe at different times. The second resembles the [slow climb of the loss law](../../failed-seeds.md#the-loss-law-did-not-climb).

**No fix was built.** The faces are slow, but none stops. Each remedy is a change of the controller, which changes the traces of all fetches and needs the sweeps of shared links again.

**In 0.5.0**, after the repairs of [heavy loss](../../heavy-random-loss.md) and [competition](../../tcp-competition.md), the first test passes all 20 seeds, and the second fails 1, with 12% of the link. The others were not counted again.

## The slowdown, traced

When the link fell to a twentieth, the face kept dropping 75% of its packets for 3 s. Its rate is that of the *sent* packets, which makes it immune to random loss, and the delay law lowers it by only a third per loop.
The face then stayed at the slow link's rate for 3 s after the link had recovered, because it received no pair of packets, probably under the sender's own limit after heavy loss.

Above 20% congestion loss and with a queue, the rate now also follows what arrives. Of 400 seeds, 1 misses the goal instead of 7 (4 with a threshold of 35%).

## Short buffers

Two changes from [the simpler controller](../../congestion-model.md) lowered the drops of crowds behind a 5 ms buffer from 7.0% to 4.3%: no pulse while loss limits a face, and detection of loss also at the target delay.
Each alone gained a third or less. But with 15 to 30% random loss, the slowest face then fell from 0.85 to 0.63 of the mean, so they were not kept.
