# The PIT under delay and overload

## Entries and retries

**Problem.** With one entry and one timer per request, a slow upstream multiplies both.

The `per_request_timers` baseline sends one datagram per slice request, and repeats each after 500 ms. That timer is its
only loss repair. New requests are paced at the link's capacity, within the product's limit of 160 open generations. Its
router keeps one entry per client and slice for 4 s. Simulated with `bench/baselines/compare_baselines.py`, origins paused
for 10 s, worst of 3 seeds:

| Peak PIT entries / client packets per second, steady / paused / stretch / rank waste | per_request_timers | rankcast |
|---|---|---|
| 3 consoles | 38703 / 2210 / 40273 / 1.09 / 0.03% | 9 / 100 / 91 / 1.02 / 0.07% |
| 30 consoles | 347373 / 2205 / 36712 / 1.10 / 0.08% | 8 / 99 / 96 / 1.02 / 0.11% |

The paused rate is the open requests divided by the timeout, so the size of the storm follows from those two choices.
With 16 open generations, 3 consoles give 10752 / 2210 / 7170 / 1.09 / 0.02%. A window of less than one timeout of
requests would have no storm (calculated). A router that merges requests by name would have fewer entries, but as many
per-face records.

**The first model was not faithful.** It sent one Interest per piece through the product's faces, with a 100 ms timer.
3 consoles gave 1536 / 338 / 403 / inf / 92.44%. We expected its packet rate to rise sharply, and it did not: a face packs
many Interests into one datagram and caps the open ones, and both are mechanisms that the baseline should lack. The faces
also repaired loss, so every repeat was a duplicate, and the timeout was below the latency of its own queue. That model
collapsed without any pause, which showed a badly chosen constant and not the design.

rankcast's entries follow the missing generations. It still keeps one small record per waiting Interest.

## No memory for a miss

A Nack would make every client poll. An entry without memory therefore waits in a fair queue, as a record only.

The hard part is memory that faces pin. A greedy client and one honest cold fetch of 10 MB, `--cache-size 8MiB`, on real
processes (`tests/e2e/test_faulty_client.py`). The last column is the mean stretch of honest consoles alone, simulated
on `scenarios/example.toml` with 16 MiB caches.

| Design | Honest fetch beside 64 greedy sessions | Honest consoles |
|---|---|---|
| Halve the answers of the heaviest face every 250 ms | No byte in 20 s: its waiting Interests took the memory back | 1.12 |
| Shed and restrict every face whose byte rate does not justify its pins | 0.1 to 1.2 s (3 behaviors) | Every fetch failed: a slow path holds many small shares |
| Count completed answers too, and observe for 300 ms | Sometimes no byte: cache hits kept every generation pinned | 1.18 |
| Also evict pinned generations during a stall | No byte beside fast readers: 64 faces had 64 turns | 1.18 |
| Divide turns by address, and evict at every shortage | No byte beside sessions that never settle: sent bytes justified their pins | 1.29 |
| **Chosen:** during a stall, only completed answers count and pinned generations are evicted | 0.1 to 7.9 s (10 behaviors) | 1.17 |

Isolation costs honest consoles 0.05 of stretch on a cache that small, and nothing while memory is available.

## Other decisions

- A route gap gets an immediate Nack with a 50 ms retry delay, and the decoder stays. Parking the Interests would hide
  the gap from a client that has another path.
- Re-verification first fetched a reported generation through the PIT. Behind a corrupt parent that request never ended,
  which 16 of 3,000 fault seeds found. It now checks only cached copies, and the router's own requests have an owner
  or a timeout.

## Greedy clients on a router that is short of CPU time

`test_faulty_client.py` passed in optimized builds and failed 3 cases under ThreadSanitizer, which slows the router until 64
sessions saturate it. The limits of the test stayed. Measured on real processes with that build; the times are those of an
honest 10 MB fetch beside the worst behavior, `request_at_maximum_rate`. Each row adds to the previous ones.

| Change | Runs that failed | The others |
|---|---|---|
| Throttle cancelled and rejected Interests; requeue a preempted entry at the front. This fixed the other two behaviors | 3 of 12 | 3-37 s |
| Return to the socket after 208 slices instead of 1,664 | 1 of 6 | 9-24 s |
| Shed an address whose many faces pin half of the cache while another address waits | 0 of 12 | 2-11 s |

The second change was expected to be enough, because the honest client saw "no response". The larger cause was memory:
sessions that keep completing cache hits justified every pin by their rate.

### A client that never acknowledges

The test later failed under ThreadSanitizer again, and we suspected that 0.5.0 had become slower. It had not: beside `request_at_maximum_rate`, the fetch took 2.7, 3.1 and 10.0 s with 0.4.0,
and 2.1, 3.7 and 15.6 s now, on 2 cores each. The single runs that we had compared were within that spread.

With one core per test, the behavior that failed was `request_without_acknowledging`, in 2 of 2 runs. Half of the router's time went into Control packets. Each packet of the client
reset the retransmission backoff, so each session got its 16 KiB again in every round trip. After 32 retransmissions that a client answers without acknowledging, it now gets two per second.
The fetch then took 21 and 25 s in 2 of 2 runs, but with two thirds of a core it still starved in 2 of 3. The router now also drops the chunks of such a client, and the fetch takes 2.4 to 4.6 s there (4 runs). Resetting the backoff only on progress would have delayed the recovery from every outage by up to 1 s.
