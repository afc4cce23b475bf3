# Uplinks and caches that add up

## Problem

Each router fetched and cached alone. Five peered edges with thin uplinks each pulled a whole copy, and a cache smaller than the
patch pulled it once per group of nearby readers.

## Designs

- **Sharded.** A rendezvous hash gives each generation one owner among the peers. No coding is involved.
- **Wrapping.** A new console starts where the router's other readers are.
- **Coded.** Each peer keeps a few random combinations of every generation.

The first two are in the product. Coded caches among peers were built only in a model, `bench/baselines/cache_designs.py`, which favors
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

## Where coded caches do win

An edge that supplies a quarter of each console's rate needs a quarter of each generation, and any quarter suits every console, whatever
its other router sends. Such an edge used to fill and cache whole generations. It now stops filling if the content exceeds its cache, and
caches partial results at their own size. With 30 consoles, 100 MB and a cache of 40 MiB, it pulled 1,283 MB to deliver 717 MB before, and
37 MB to deliver 737 MB now. Each such hit passes through worker 0 and is recoded, which was not measured on real processes.

## Cost of wrapping

The content hash is sequential, so the console reads the part that it fetched first back from its disk after the last packet. Routers
therefore suggest a position only for contents that exceed their cache.
