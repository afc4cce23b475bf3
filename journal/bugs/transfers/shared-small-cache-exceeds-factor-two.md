# Loss more than doubles the fetches of consoles that share a very small cache

An independent model tester simulated 80 random networks with 10% loss on every link and without it. In two, a fetch took over twice as long: 2.22 and 2.32 times.
Both had an edge cache of 3 MiB and an uplink with a round trip of 150 ms. This is open, and release 0.4.0 has it too.

| Edge cache; five consoles, two contents of 16 MB, bursts of 4 losses | 3 MiB | 8 MiB | 16 MiB | 1 GiB |
|---|---|---|---|---|
| Slowest fetch without loss, s | 6.3 | 5.5 | 5.4 | 5.4 |
| With loss, s | 13.8 | 6.8 | 6.5 | 6.5 |

The ratio depends on the memory alone, so the cause is probably that of [the case with one console](small-cache-exceeds-factor-two-under-loss.md): a generation holds its
memory through the repair rounds of the uplink, and then through those of the access link. The spare slices of that fix do not suffice for both.

`shared_small_cache_exceeds_factor_two` is the test. It takes 13.6 s instead of 6.1, and 13.4 with release 0.4.0.
