# Limits at the sender

**Problem.** The receiver chose its rate and its credit, and the sender obeyed. A client that asked for 2^31 packets per
second got them, whatever it reported as lost. Nothing capped a router's total either.

## Bounding a face by its deliveries

The bound must not touch an honest fetch, whose start-up sends several times its delivery rate and whose link can lose
30% of its packets.

| Option | Result |
|---|---|
| Always limit the rate to k times the delivery rate | Not built. A k that allows start-up (3 or more) allows 67% drops for ever |
| Only a window of unreported packets | Not enough alone. A loss report frees the window, so the rate is a window per RTT at any loss |
| A factor below 2, such as 1.25 | Not built. The rate decays to zero at any random loss above 1 - 1/k, here 20% |
| A generous window, and a rate limit of 2x that starts only once the face exceeds it (chosen) | Never active below 50% loss |

Simulated, a client that asks for 100 Mbit/s behind a 5 Mbit/s link gets 10 Mbit/s after 1 s from the delivery limit alone.
That still drops half of all packets, so the circuit breaker follows after 5 s. With it, the mean over the next minute
is under 1.3 Mbit/s.

The first version failed five existing tests. Each time, the loss was real but was not congestion that the receiver ignored:

| Failure | Cause | Change |
|---|---|---|
| A fetch slowed after 29 NAT rebindings | Packets for the old address were reported as lost | A new address ends both limits |
| Recovery after an MTU black hole took over 2 s | The limit had fallen to 20 packets per second, and needed 64 packets to see the recovery | The first delivery after 0.5 s without one ends both limits |
| Utilization was 89% after a sixfold drop in capacity | The guess that an honest controller reacts within two periods was wrong; it took three | The limit needs four |

A client can evade all of this by reporting lost packets as received. Skipping sequence numbers, as QUIC does, would expose
it, but an honest receiver would count each skipped number as a loss. It was not built.

## The egress limit

| Option | Result |
|---|---|
| Divide the rate among the workers | Not built. A lone client would get one worker's part, and shares would depend on the worker |
| One shared token bucket | Not built. The face that polls first gets the tokens, which favors the client that asks for most |
| Faces reserve equal quanta on one virtual link (chosen) | One compare-and-swap per quantum. The order of reservations is a round robin over all workers |

Measured on loopback with 4 workers and the first congestion controller, one run each at a load average of about 25.
Headers alone cost 1.043.

| Fetches | Limit | Sent / limit | Fastest and slowest time / fair time |
|---|---|---|---|
| 1 | 100 Mbit/s | 1.000 | 1.044 |
| 1 | 1 Gbit/s | 1.007, over 2 s | 1.065 |
| 100 | 100 Mbit/s | 1.000 | 0.875, 1.040 |
| 32 | 1 Gbit/s | 1.000 | 1.000, 1.039 |
| 32 | 4 Gbit/s | 1.001 | 0.984, 1.042 |

## ECN

The codepoint is a field of `NetworkPath` that comparisons ignore. A new parameter would have changed some 40 nodes and sinks
that only forward it. `FaceTable` clears it on all but Data packets, so a reply never repeats a mark.

Starting with ECN-capable packets would lose a small fetch's whole first flight on a path that drops them. Single probes at
packets 16, 32, 64 and so on cost at most 10 packets of a 10 MB fetch there, and the existing loss reports show whether one arrived.
A path that clears the codepoint before its queue only makes that queue drop instead of mark, so it needs no detection.
