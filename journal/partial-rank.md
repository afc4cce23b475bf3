# How far a partial subspace travels

## Problem

Recoding below full rank is what lets the butterfly reach its min-cut. It is also the only source of rank waste: two
routers under one parent can hold the same partial subspace. The starting design recodes when nothing is outstanding
upstream, and reacts to a non-innovative slice by setting `verified_only` for that generation. The reaction comes
after the waste, once per generation, for as long as the links stay saturated.

## Options

1. React per generation.
2. React for the whole fetch, and probe again within a waste budget. Not built: a request window of 30 generations is
   spent before the first signal arrives, and the butterfly's two clients would have to probe the same generations.
3. **A node that fetches less than full rank asks `verified_only`** (chosen at first). Its subspace then consists of new random
   combinations from full-rank senders, and it goes only to nodes that decode. It can reach one decoder twice only
   over two faces to the same router, which the handshake's node ID reveals.
4. Never recode below full rank.

Simulated at commit `12c3362`, one seed. "Saturated parent" is `scenarios/shared-parent.toml` with 20 Mbit/s backbone
links, so that no router has capacity to fill.

| Option | Saturated parent: stretch / rank waste | Butterfly: stretch / rank waste |
|---|---|---|
| 1 | 1.12 / 30% | 1.41 / 3.3% |
| 3 | 1.09 / 0.005% | 1.13 / 0.02% |
| 4 | 2.08 / 0.005% | 2.07 / 0% |

Option 3 was expected to cost a little on the butterfly, since it forbids more. It gained there too.

## Cost

Two routers in series that both lack the capacity for whole generations get no coding gain: the second makes the
first fetch full rank. Simulated at `d8b6f73` on random networks of 1 to 3 router tiers, 60 seeds per row,
with 80 MB and consoles of 13 to 85 Mbit/s:

| Backbone links | Consoles | Worst stretch of a run: p50 / p90 / max |
|---|---|---|
| 300 to 2,000 Mbit/s, with up to 4 faults | 8 | 1.04 / 1.05 / 1.20 |
| 10 to 1,000 Mbit/s | 1 | 1.04 / 1.07 / 1.83 |
| 5 to 60 Mbit/s | 1 | 1.07 / 1.38 / 2.18 |
| 5 to 60 Mbit/s | 6, which share links | 1.35 / 1.94 / 2.50 |

In the worst runs, some routers received twice or more what they passed on. Rank waste stayed below 0.5% in all.

A side effect helps integrity: every input of a recoding router is marked as verified, so a wrong slice is always at
most one honest hop from the node that can identify its sender.

## Relaying below full rank

A router now marks an Interest as relayed if it will pass the slices on. Its parent requires the sum over its relays, plus the maximum
over its decoders. Whichever decoder the slices reach, it then gets no more of them than the subspace has rank, and no provenance is
needed. A mismatch report makes each router on the way complete and verify the generation in turn.

The worst console's share of its min-cut, on graphs of `bench/baselines/random_graphs.py`, and the butterfly's stretch:

| Design | Graphs | Median | p90 | Worst | Butterfly |
|---|---|---|---|---|---|
| One hop, shortest paths | 30 | 63.7% | 45.9% | 34.0% | 1.125 |
| One hop, with detours and cached partial results | 48 | 66.8% | 51.3% | 43.4% | 1.142 |
| Relay everywhere | 48 | 67.8% | 51.1% | 48.6% | 1.327 |
| **Relay only through routers with one next hop** | 48 | 67.8% | 52.8% | 49.4% | 1.142 |

Relaying everywhere was expected to be strictly better. It breaks the butterfly: the middle router passes on 8 pieces from each side, so
each side needs 16 + 8. If it decodes from 16 + 16, each side needs only 16. Fetching twice what it passes on was the coding gain, and
not a waste.

A router whose parents are origins relays too. On 200 graphs that raised the mean from 69.8% to 70.0%, and with one console the p90 from
69.2% to 71.1%.

## Equal recoding rows

Some graphs had a rank waste of up to 1.15%, and 0.95% before relaying. Nearly all of it was recoded slices. A partial result had only 224
combinations, so two Interests of one console often drew overlapping runs of them. Scaling the columns by the high bits of the seed
lowered the mean of the graphs' worst consoles from 0.13% to 0.02%, and the maximum to 0.23%.

## Why six consoles stay far from their min-cuts

With one console, the median is 94%. With six, even graphs of one tier reach only 70 to 80%, so routers in series are not the main cause.
To reach its min-cut, each console must use everything that crosses a thin uplink during its own fetch. Consoles of different rates are
at different generations, and each holds few decoders. A slow console that needs 57% of each generation from a router makes it top up
generations that the fast console, which needed 38%, has left behind.

No scheduling parameter matters. Means of 24 graphs, against 71.3%:

| Change | Mean |
|---|---|
| No filling behind a parent that waits | 71.5% |
| Filling only below 30% utilization | 71.2% |
| Windows cover a wait of 0.5 s, or 4 s, instead of 1.5 s | 70.6%, 69.5% |
| A move must gain 300 ms instead of 15 ms | 71.5% |
| No parent affinity | 71.1% |
| Arrival order instead of turns between faces | 70.2% |

What should close the gap is a console that stores undecoded slices of the whole file on disk, and takes whatever its routers are
fetching.

## Where the capacity goes

We counted the slices on each link of seven bad graphs. The thin links are busy nearly throughout, with rank that the worst console cannot use:

1. **Unrequested rank.** One router fetched 0.96 copies and passed on 0.09, because it filled generations whenever its own link was idle. Decoding for
   relays and splitting among detours add factors, which multiply in series.
2. **The largest share sets the pace.** A router with 15 Mbit/s fetched 0.92 copies for consoles that took 0.38 to 0.77. Its Interests merge, so all
   four finished after 40 s, although one had a min-cut for 20 s.
3. **Relayed rank is summed** over all children, although each console uses only two of them. This one is inferred from the last table.

The worst console's share on 48 graphs, as mean / p90, and the butterfly's time:

| Design | Six consoles | One console | Butterfly |
|---|---|---|---|
| Before | 68.2 / 54.1 | 88.1 / 73.1 | 22.4 s |
| A: no filling behind a parent that waits 300 ms | | 89.2 / 72.4 | 22.4 s |
| A, and never decode for relays | | 89.9 / 77.7 | |
| B: A, and decode only for 14 of 32 or more | 68.2 / 54.4 | 89.9 / 79.4 | 23.2 s |
| C: B, one parent per partial generation, partial detours | 69.7 / 55.9 | 90.5 / 82.1 | 22.8 s |
| C, and consoles give a lagging router shares for longer | 70.8 / 54.9 | 90.1 / 80.9 | 22.8 s |
| The same, but never decode, and always one parent | 70.5 / 57.2 | 90.0 / 79.4 | 24.9 s |
| No partial rank: every node takes each generation from one neighbor | 68.1 / 53.4 | 91.8 / 84.7 | 28.4 s |
| **A, decode for a third or more, one parent per partial generation** | | 90.4 / 81.9 | 22.6 s |

Each factor of cause 1 hides the others, which is why they had shown nothing alone. On 200 graphs the chosen row raises the p90 of one console from 71% to 83%,
and that of six from 55% to 57%. Whole generations are best for one console, since that is plain flow routing.

Designs against cause 2, on 24 graphs with six consoles. All have no filling behind a wait of 100 ms, no decoding for relays, and partial detours:

| Design | Mean | Median | p90 |
|---|---|---|---|
| Only that | 72.7 | 69.7 | 61.2 |
| The leading console first: raised demand waits for all new generations; shares follow measured goodput | 69.0 | 67.6 | 56.4 |
| A router fetches the smallest waiting demand first, and the rest afterwards | 73.5 | 70.5 | 60.2 |
| The same, and the leading console first | 70.4 | 69.4 | 57.2 |
| Smallest first; a console keeps all generations open, and asks each router for 2 pieces of each in turn | 80.0 | 87.3 | 59.7 |

Smallest first costs the butterfly 5 s. The last row confirms the cause: nine graphs reach 91 to 94%, and the graph of cause 2 goes from 55% to 94%. Six graphs
stay near 60%. It works only because all 305 generations of the benchmark fit in a console's memory. For 6 GB the console would have to store unverified slices
on disk, could verify nothing before the end, and would lose the gain of small caches and of wrapping. We did not keep it.
