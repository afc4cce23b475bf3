# Checking the promises on random fault schedules

All results are simulated.

## Design

A seed expands to scenario text, so that a failure can be printed, edited and run with `simulate`. The difficult part
is deciding when a fetch must succeed. Temporary faults end by 6 s and the client's timeout is 12 s, so a fetch must
succeed exactly if it has a path that avoids every permanent fault. The checker asks the ideal-time computation for that
path, on a copy of the scenario with only the permanent faults.

The first version treated a router that had ever corrupted slices as permanently faulty, because its quarantine outlasts
the timeout. That excused the product. Removing the exception found the first bug below.

## Bugs in the product

| Failing seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 6 of 2,000 | Fetches time out and repairs stall after corruption has ended | A quarantined link had infinite cost for at least 30 s, even as the only path | A large finite cost |
| 1 of 2,000 | 2.4 times the loss-free time at 7% burst loss | Samples with a loss burst were discarded as overflows, so the estimate of random loss fell to 0.4%, and each later burst cut the rate | In the congestion controller |
| 16 of 3,000 | PIT entries remain without a requester | A mismatch report for a pending generation added a local demand that never expired. It appeared once quarantined links stayed usable | Only cached generations are verified again |
| 1 of 3,000 | The last generation never arrives although one of three paths is clean | Demand alternated between two faces that wait forever, because a cancelled wait did not count as latency | It counts |
| 1 of 10,000 | A router with two quarantined parents fails, although one is honest again | Equal quarantine costs kept it on the shorter path, which still corrupted | The parent with the most recent wrong slice costs more |

For the alternating demand, the first guess was the rotation of faces after a hash mismatch. Randomizing it left the failure time
unchanged: that client had seen no mismatch.

## Bugs in the checker

- 37 of 1,000 seeds seemed to violate P4, and burst-loss classification was blamed. A trace showed the controller at
  link capacity. The two scenarios had different link rates, because `loss_rate = 0` consumed no random number and a
  range did. A constant now consumes one, and a test compares the links.
- An origin with damaged storage counted as a source, although its only repair path was through a corrupting router.
- Quarantines were sampled every 0.5 s, which missed those of short fetches.

## Planted bugs

Each check has a test that plants a bug through a simulator hook and expects a violation within seeds 0 to 99. The first
P1 bug, a client disk that silently drops writes to the staging file, produced no wrong output in 100 seeds. The planted
bug now alters the file just before its rename.

## Seeds 10000 to 19999

Three seeds failed at commit 0cabb32.

- 14429 (P3), fixed. The client excluded a quarantined router that was honest again, while its other router waited
  forever on a corrupting parent. Quarantined hops are now usable once requests on every other hop have waited 4 s.
- 19376 (one PIT entry remains). Any change alters the trace, so the cause came from reading the code: a router kept
  requesting upstream for an idle entry, and the 5 s idle lifetimes of successive routers added up. An idle entry now
  keeps its decoder and requests nothing.
- 16175 (P4, 2.3 times the loss-free time). Uplink bursts blocked a loss report for 350 ms. The router, with a 4 MiB
  cache, then took its only client for a slow reader and restricted it for 5 s. A retransmitted chunk is now repeated in
  every packet, and a face that delays only itself is not shed.

## Seeds from 20000

Seeds 20000 to 25999 passed at `c40c5ad`. Of 30000 to 39999 at `412971f`, 36356 failed P3. After a hash mismatch one face supplies
the whole generation, and that face was chosen by index. A move therefore alternated between two faces that never answered, beside
an idle clean one. This is the rotation that the first guess above had suspected. A move now selects the lowest latency.

The independent review of that fix found a related stall. Two close faces that passed Control packets but no Data kept their low
latency, because only a cancelled wait for the upstream counted. Any delay of a cancelled request now counts.

Seeds 50000 to 59999 all passed at `084c6f8`, which has both fixes.
