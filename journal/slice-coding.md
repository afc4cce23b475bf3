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
| Shared coded set (extrapolated) | at most 18.1 | 2.1 | at most 3.5 | 1.0 | |
| **Source segments, then combinations for repair** | 18.1 | 4.6 | 3.5 | 1.2 | 0.004% |

The shared set was not built, because the other two rows bound it. A router would copy stored slices, exactly as it
copies source segments, and a client would decode dense slices. It would also need an encoding pass per generation,
and disjoint parts of the set for two faces of one client.

Routers still mix: repairs, moved requests and every answer below full rank are random combinations.

## Cost

A repair reads its whole stripe, 37 KB, and repairs took 9% of the router's CPU in a profile at 4% loss. Resending the
lost segment would save most of that. It was not done, because a sender would have to remember which segment each
packet carried, and would need a second repair path beside the one for recoded slices.
