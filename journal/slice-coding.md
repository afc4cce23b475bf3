# Source segments first

## Problem

A dense combination reads the 32 slices of its stripe, and the receiver inverts a 32 x 32 system. The starting design
expected that routers would have to code each generation once and share the result between faces.

## Options

Measured with `bench/router/run` at `d53f23b`, median of 3, in Gbit/s per core. Clients decode and verify, and in the
paced case their figure includes link emulation. `ConsumerOptions::requests_source_segments` selects the first row.

| Slices | Unshaped: router | Client | 2,000 faces at 3 to 13 Mbit/s, 1 to 8% loss: router | Client | Rank waste |
|---|---|---|---|---|---|
| Fresh combinations | 6.5 | 2.1 | 1.7 | 1.0 | 0.015% |
| **Source segments, then combinations for repair** | 18.1 | 4.6 | 3.5 | 1.2 | 0.004% |

### Coded pieces shared by all faces

Commit `b72dc34` has them, behind `RANKCAST_SHARED_PIECES`, and `5427c97` removes them. The router codes each generation
once, with its own seeds. An Interest's segment range selects a proportional part of the set, so two faces of one client
never get the same piece. 32 pieces replace the source segments; 4 pieces serve only the first repairs of each stripe.

Measured on a busy Zen 5 machine with GFNI and one worker, median (range) of 3. The paced case has 250 faces of 5 to
50 Mbit/s. The last column is simulated: 20 consoles of `flash-crowd` with both paths at one router, 3 seeds, no faults.

| Slices | Unshaped: router | Client | Paced: router | Client | RSS for 6 GB | Rank waste |
|---|---|---|---|---|---|---|
| Fresh combinations | 11.0 (10.7-12.0) | 3.1 | 5.0 (4.9-5.4) | 1.50 | 6.1 GB | |
| 32 shared pieces, fresh repairs | 21.2 (20.6-22.2) | 4.1 | 6.4 (6.4-6.6) | 1.52 | 12.2 GB | 0.13-0.16% |
| Source segments, 4 shared repair pieces | 20.6 (20.6-22.1) | 4.7 | 6.7 (6.6-6.8) | 1.64 | 6.9 GB | 0.13-0.15% |
| **Source segments, fresh repairs** | 20.9 (20.4-21.8) | 4.7 | 6.7 (6.6-6.8) | 1.63 | 6.1 GB | 0.13-0.14% |

The full set gains nothing over source segments, slows the client, and doubles the memory as long as the router also
keeps the plain bytes. We expected the repair pieces to save most of the cost of repairs, and measured no gain. They were
on small pages and not prefetched, but the 9% below bounds what tuning could gain for 12.5% more memory.

Routers still mix: repairs, moved requests and every answer below full rank are random combinations.

## Cost

A repair reads its whole stripe, 37 KB, in 3 us. A prototype that resent the lost segment instead raised the paced case
by 9%, from 7.5 to 8.2. It was not kept: a cache hit would then involve no coding at all, and a sender would need the
segment of each packet and a second repair path beside the one for recoded slices.
