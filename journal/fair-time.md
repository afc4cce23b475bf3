# Computing the fair time

## Problem

`stretch` compares a fetch with what it could do alone, which says nothing behind a bottleneck. The reference must be max-min
fair over the whole run, for 80,000 clients and 160,000 arrivals and completions.

## Alternate routers

An interface with alternates may divide its traffic among egress links, so plain progressive filling does not apply. Rates are
feasible if no set of egress links is overloaded by the flows that can use no others.

| Option | Result |
|---|---|
| One pooled capacity per region | Wrong: a client that lists 2 of 11 routers would draw on all of them |
| One constraint per set | Exponential. It is the reference in the tests, with 5 routers |
| Solve, find overloaded sets by a maximum flow, add them, and repeat | Chosen. It starts from the sets that were saturated in the last step, and matches the reference within 10 µs on 30 random topologies |

## Scale

Clients are divided into components that share no link. One solution per event is still quadratic in a component, so above 32
progressing fetches, the events within 0.2% of the harmonic mean duration share one. Each fetch then takes part in about 500
solutions. A client holds its share for all of its first and last step, so the error makes fair times longer.

80,000 dual-homed consoles fetch 6 GB on the topology and with the faults of `cilverne.toml`, arriving over 3,000 s. One run each:

| Links | CPU s |
|---|---|
| Private | 0.2 |
| Egress links of 2 to 5 Gbit/s and shared links of 32 clients, in 50 regions | 17 |
| The same with `router_count = 3` | 16 |
| That, with a tolerance of 0.02% | 53; the default's times are 0 to 1.1% longer, 0.16% at the median |
| That at the default, with a rate that changes every 1 to 3 s on each second interface | 97 |
| That without the changes, with second interfaces in any region, which gives one component | 90 |

A first version hung once a budget was spent: the negative remainder at a rate of zero counted as an event in every step. The
test with a known answer for backup interfaces found it.

## Utilization

Busy time over the whole run would count the ramp and the tail, in which no controller could fill the link. `link_utilization`
counts only the intervals in which the fluid model fills it. That still includes each fetch's handshake and start-up.
