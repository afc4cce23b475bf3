# Answer policy, and where coding gains

## Problem

A router that answers before it has full rank can send a slice that is new to the face but not to the client. A router
that waits for full rank needs the whole generation over its own upstream links. The starting design's model predicted
both effects; this entry repeats the comparison with the product's faces, congestion control and routing.

## Options

`testbed/baselines` has the alternatives, and `[run] baseline` selects one.

- **Unmixed forwarding** sends the slices that it received, as they arrive.
- **Counter rule** recodes as soon as its rank exceeds the count sent on the face. Both of these ignore `verified_only`
  and split requests evenly over their next hops. They are our reading of the rule, not its authors' code.
- **Full rank only** is the product with every Interest treated as `verified_only`.
- **Uncoded multipath** gives each path the next whole generation of source segments when its window has room. Its
  faces still replace a lost slice with a combination, which costs the same packets as a retransmission. It has no
  end-game duplication, and finer ranges would shorten its tail.
- **rankcast** is the settled policy, with the restriction in [partial-rank.md](partial-rank.md).

Simulated with `bench/baselines/compare_baselines.py` at `710c492`: 100 MB, cold caches, worst of 3 seeds.

| Stretch / rank waste | unmixed_forwarding | counter_rule | full_rank_only | uncoded_multipath | rankcast |
|---|---|---|---|---|---|
| Shared parent, 2 paths | 1.67 / 37.05% | 1.68 / 36.99% | 1.03 / 0.09% | 1.05 / 0.01% | 1.03 / 0.09% |
| Shared parent, 4 paths | 3.25 / 64.10% | 3.17 / 64.13% | 1.03 / 0.11% | 1.05 / 0.01% | 1.03 / 0.10% |
| The same, origins are the bottleneck | 1.53 / 48.33% | 1.48 / 43.73% | 2.08 / 0.09% | 1.06 / 0.01% | 1.05 / 0.02% |
| The same, one link fails | 2.75 / 57.54% | 2.65 / 57.58% | 1.04 / 0.11% | 1.07 / 0.01% | 1.04 / 0.12% |
| 4 paths of 2 to 100 Mbit/s | 1.89 / 42.79% | 1.89 / 43.77% | 1.03 / 0.11% | 1.08 / 0.00% | 1.03 / 0.11% |
| The same, 5 MB | 1.42 / 36.59% | 2.92 / 49.21% | 1.03 / 0.19% | 1.69 / 0.00% | 1.03 / 0.19% |
| Butterfly | 1.48 / 24.02% | 1.46 / 23.78% | 2.07 / 0.00% | 2.15 / 0.00% | 1.09 / 0.02% |
| Butterfly, 5% loss, uneven delays | 1.48 / 24.21% | 1.47 / 23.63% | 2.08 / 0.08% | 2.47 / 0.01% | 1.14 / 0.12% |

On real processes (3 runs at `d53f23b`), the slower butterfly console took 22.7 to 22.8 s, 88% of its min-cut, and
42.4 s, 47%, with full rank only.

## What coding buys

- **Nothing on a tree with one console per bottleneck.** Disjoint ranges come within 0.01 to 0.05 of rankcast's stretch
  on every 100 MB shared-parent row, and waste less. Most of a release looks like this.
- **A factor of 2 over whole-generation ranges where two consoles share a bottleneck and each has a side path.** An
  uncoded schedule planned for the butterfly could reach 75% of the min-cut, a stretch of about 1.4, but it needs
  coordination between the consoles.
- **Short transfers over unequal paths**, because any path can finish any generation. Part of that row's gain is the
  scheduler's finer split, which does not need coding.
- Coding with the counter rule is up to 3 times slower than no coding. Mixing alone does not help: the two early-answer
  columns are nearly equal.

## Getting the butterfly to its min-cut

The first version passed at 20 Mbit/s with a stretch of 1.16, but had 1.58 at 100 Mbit/s. Simulated, seed 1.

| Change | 20 Mbit/s | 100 Mbit/s | Kept |
|---|---|---|---|
| Start | 1.16 | 1.58 | |
| Guess: partial results fill the cache. A new one now displaces idle ones | 1.16 | 1.58 | Yes, for smaller caches |
| Guess: filling during start-up. Limit it to 2 generations | 1.19 | 1.59 | No |
| Guess: the end-game rule drops a path. Disable it while all paths wait | 1.16 | 1.59 | No |
| The request window covers a wait of 400 ms instead of 1.5 s | 1.11 | 1.39 | No: it hides the causes |
| Parent affinity no longer applies after a wait of 100 ms | 1.16 | 1.10 | Yes |
| With that, a move needs a margin of half the target's wait | 1.09 | 1.07 | Yes |

A trace of the Interests found both causes. In each, a consumer asked one saturated router for a whole generation,
which made that router fetch full rank over the link that coding is supposed to spare.

The request window still grows until the wait reaches its cap of 1.5 s, because it covers a wait that it causes itself.
That costs decoders, not throughput.
