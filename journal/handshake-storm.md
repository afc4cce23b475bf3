# A storm of handshakes

The goal: 20,000 handshakes per second connect within 0.1 s at p99, and cost running transfers at most 10%. **Both are missed.** [An earlier step](router-profile.md#handshakes) removed OpenSSL's lock.
The busiest router of a release gets a few new consoles per second. After a restart it gets up to 3,300 at once, but those send sparse Hellos.

## Profile

One worker at 2,500 handshakes per second, each with a name, on real processes and a busy machine. One run each.

| | CPU per handshake, µs | `sendmmsg` | `recvmmsg` |
|---|---|---|---|
| Before | 290 to 300 | 40% | 16% |
| **A busy worker spaces its repeats and replies by 20 ms** | 220 to 260 | 24% | 22% |

A handshake now receives 42 packets, of which 25 are duplicate Hellos, and sends 10. The periodic scans of all faces take about 10%.

With 8 workers on idle Zen 3 cores, 3 runs, the storm still saturates all of them: p99 is 0.24 to 0.32 s, and transfers of 35 Gbit/s fall to 16 to 20 in the worst second.

## What stands in the way

A console sends a Hello every 1.5 ms until the first reply, so that a small fetch outlasts a loss burst of 75 packets within its factor of 2. It knows neither the size of its fetch
nor the router's load by then. And a late reply causes more Hellos, so saturation sustains itself. Considered and not built:

- **Fewer Hellos** would trade a promise for a load that the main job does not have.
- **A socket filter** that drops most Hellos at random under load would save `recvmmsg`, about a quarter. It cannot tell a first Hello from a copy, so it would delay the consoles that reconnect.
