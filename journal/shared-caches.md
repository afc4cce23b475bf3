# Uplinks and caches that add up

## Problem

Each router fetched and cached alone. Five peered edges with thin uplinks each pulled a whole copy, and a cache smaller than the
patch pulled it once per group of nearby readers.

## Designs

- **Sharded.** A rendezvous hash gives each generation one owner among the peers. No coding is involved.
- **Wrapping.** A new console starts where the router's other readers are.
- **Coded.** Each peer keeps a few random combinations of every generation.

The first two are in the product. Coded caches among peers were [built and removed](#the-coded-prototype). First came a model, `bench/baselines/cache_designs.py`, which favors
them: shares reach every peer for free, and nothing is spent on coefficients or on tracing a corrupt share. It has four edges and 32
consoles in 75 s, and the event is at 40 s. Means of 3 seeds, without headers:

| Copies / worst stretch | separate | separate, wrapping | sharded | sharded, wrapping | coded | coded, wrapping |
|---|---|---|---|---|---|---|
| 20% each, none | 26.11 / 4.43 | 12.18 / 1.00 | 11.07 / 1.04 | 4.96 / 1.00 | 12.11 / 1.00 | 5.91 / 1.00 |
| 20% each, one fails | 25.65 / 5.52 | 13.22 / 1.85 | 13.76 / 2.25 | 6.58 / 1.08 | 15.01 / 2.00 | 7.68 / 1.00 |
| 20% each, one joins | 25.27 / 3.60 | 14.50 / 1.73 | 10.09 / 1.02 | 5.58 / 1.04 | 9.14 / 1.00 | 5.32 / 1.00 |
| 35% each, none | 22.10 / 3.58 | 10.50 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 |
| 35% each, one fails | 21.84 / 4.39 | 11.11 / 1.64 | 2.28 / 1.00 | 1.63 / 1.00 | 2.19 / 1.00 | 1.58 / 1.00 |
| 35% each, one joins | 21.41 / 2.82 | 12.62 / 1.53 | 1.20 / 1.00 | 1.20 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 |
| 50% each, none | 18.44 / 2.64 | 8.90 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 |
| 50% each, one fails | 17.86 / 3.29 | 9.97 / 1.31 | 1.26 / 1.00 | 1.26 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 |
| 50% each, one joins | 17.56 / 2.10 | 11.01 / 1.41 | 1.20 / 1.00 | 1.20 / 1.00 | 1.00 / 1.00 | 1.00 / 1.00 |

The model never evicts, so its separate caches are worse than the product's, which pulled 15 copies at 35%.

## What coding gains

**Nothing while the group is stable.** Both designs store each byte once, so both miss exactly what does not fit.

**One share of one copy per change of membership, if the caches have room to spare:** 0.26 copies when one of four fails, and 0.20 when a
fifth joins. Spare space holds redundancy that covers any failure, and a join moves nothing. At 35%, three survivors no longer hold the
content, and the gain falls to 0.05 copies. Coding also loads the uplinks evenly, which shows only when they are nearly saturated.

Against that, every read would decode, depend on all peers, and use shares that cannot be verified alone. Sharding with wrapping was
chosen.

## In the product

Simulated with packets, seed 1. Cells are the copies that enter the edges / p99 stretch; headers alone cost 1.05 copies.

| Scenario | Separate | Wrapping | Sharded | Both |
|---|---|---|---|---|
| `peered-small-caches.toml` | 15 / 2.08 | 12.3 / 1.10 | 1.08 / 1.04 | 1.07 / 1.03 |
| The same, and one edge fails at 35 s | 12.7 / 2.39 | 10.6 / 1.13 | | 1.57 / 1.05 |
| `peered-thin-uplinks.toml` | 5.27 / 4.42 | | 1.13 / 1.04 | |
| One edge that caches half of 1 GB, 130 consoles in 64 s | 12.8 / 1.12 | 1.68 / 1.04 | | |

Variants of the thin uplinks, at 150 MB: a ring of 8 has 1.24 / 1.05, uplinks of 8 to 60 Mbit/s 1.18 / 1.03, and the failure of one
uplink 1.14 / 1.07. Shares are equal, and detours correct for unequal uplinks, so weighted hashing was not needed. Peer links of
10 Mbit/s beside fast uplinks cost a little: 3.75 / 1.04 against 3.16 / 1.02.

The first limit on a peer's round trip was 25 ms. A ring with 40 ms then used only detours, and had 1.77 / 1.56; as a group it has
1.11 / 1.06. Detours alone do not agree on who fetches what.

## The coded prototype

Commit `ab88a0f` builds coded caches into the router, and `eaa0f25` removes them. A generation enters through its owner. When a cache is full, it reduces
its oldest generation to random combinations: 9 of 32 at 35%, and 13 at 50%. A later reader's router adds the shares of its peers, the nearest first,
and takes the rest from its uplink.

`peered-small-caches.toml`, simulated with packets, seed 1; copies / p99 stretch. In the rows with an event at 35 s, each console knows two edges.

| Caches, event | Separate | Separate, wrapping | Sharded | **Sharded, wrapping** | Coded, wrapping |
|---|---|---|---|---|---|
| 35%, none | 14.63 / 1.44 | 12.12 / 1.03 | 1.08 / 1.03 | 1.07 / 1.03 | 1.61 / 1.03 |
| 35%, one fails | 13.61 / 1.65 | 10.29 / 1.04 | 6.97 / 1.22 | 1.53 / 1.04 | 2.53 / 1.04 |
| 35%, a fifth joins | 17.31 / 1.35 | 13.25 / 1.04 | 1.28 / 1.04 | 1.26 / 1.04 | 2.15 / 1.04 |
| 50%, none | 12.45 / 1.03 | 10.73 / 1.03 | 1.08 / 1.03 | 1.07 / 1.03 | 1.12 / 1.03 |
| 50%, one fails | 12.26 / 1.65 | 8.97 / 1.04 | 1.28 / 1.04 | 1.26 / 1.04 | 1.21 / 1.04 |
| 50%, a fifth joins | 13.63 / 1.04 | 11.67 / 1.04 | 1.27 / 1.04 | 1.27 / 1.04 | 1.64 / 1.04 |

**Coding gains 0.05 copies when a member fails and the caches have room, and loses in every other row.** The model had promised 0.26. We did not separate
the reasons. Likely ones: coefficients and decoders take the spare room at 35%; two members that read one generation at once reject each other; and in a
ring of five, two neighbors can relay the same far share. A better protocol could recover some of that, but not more than the model's gain.

Two earlier versions were worse. If each member fetched its first share over its own uplink, the redundancy entered the group too: 1.73 copies at 50%
without any event. If consoles were answered from shares, two edges sent them the same ones, and rank waste was 3 to 4%.

## Where coded caches do win

An edge that supplies a quarter of each console's rate needs a quarter of each generation, and any quarter suits every console, whatever
its other router sends. Such an edge used to fill and cache whole generations. It now stops filling if the content exceeds its cache, and
caches partial results at their own size. With 30 consoles, 100 MB and a cache of 40 MiB, it pulled 1,283 MB to deliver 717 MB before, and
37 MB to deliver 737 MB now. Each such hit passes through worker 0 and is recoded, which was not measured on real processes.

## Cost of wrapping

The content hash is sequential, so the console reads the part that it fetched first back from its disk after the last packet. Routers
therefore suggest a position only for contents that exceed their cache.

A tree needs no such read, because its frames are independent. Its first window of 32 MiB is requested before the router has answered, and the
remaining frames are then rotated. The copies that this saves were not measured.
