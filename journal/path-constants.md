# The thresholds of a path in 0.5.0

The [manual](../docs/fetching.md) states what a user can observe. These are the thresholds behind it. [client-paths.md](client-paths.md) and
[router-selection.md](router-selection.md) have their measurements.

## Stalls

A missing interface or a failed DNS lookup does not delay the other paths, and is retried after 0.5 s or
2 s respectively. A name without an answer delays the routers after it in its path by at most 0.75 s, and those before it not at all. If no path has its interface or source address at the start, `fetch` exits with code 2.

**Failover.** Only a slice that is accepted and adds rank counts as progress. A path is stalled after 0.4 s plus one round
trip without progress, whether its router is down, overloaded or without a route, or its packets arrive damaged or
repeated. A stalled path connects to one more of its routers per such interval, and
continues with the one that delivers most. It keeps sessions with at most four: the first stays, and each other is replaced
after 3 s without data. Backup paths open when all other paths are stalled, and close 0.4 s
after one of them delivers again. A generation that fails verification opens all routers and backup paths for
3 s, so that the source of the corruption can be identified. A path that makes progress [chooses its routers](#choosing-routers) by goodput.

**Recovery.** While a path is stalled, it also renews everything that a new process would:

| Action | When | Recovers from |
|---|---|---|
| Looks up its DNS names again | Every 2 s | A changed router address |
| Changes its source port | After 1 s, then at doubling intervals of up to 8 s | A dead NAT mapping, firewall entry or ECMP route |
| Replaces its sessions | After 6 s or half of `--timeout`, then at doubling intervals | A session that responds but delivers nothing, unless the router reports that it waits for its upstream |

The port and the sessions stay for at least 8 round trips. A path works with round trips below 5 s.
A path follows a changed local address or route at once, and a recreated interface within 0.5 s.

**Budget.** The path slows down as it approaches the budget, and closes 64 kB before it. Packets that the router
has sent but the link has lost count too. The budget applies to one run, so subtract the
`bytes_received` and `bytes_sent` of earlier runs when you resume through the library. `--preload --wait` does that for its installation, with estimated headers and without lost packets, and
reports only the bytes of the installation.

## Choosing routers

A path draws on one of its listed and referred routers if that fills its link, and otherwise on two to four. The congestion controllers of its
faces are coupled, so they take one flow's share of a common bottleneck, and shift their rates towards the less congested routers.
It leaves a full port when its router [offers](../docs/overflow.md) another. Otherwise it changes its routers in cycles of two steps:

1. A **probe** adds a random router. Its rate is limited to 8% of the path's goodput, plus 1.5 times the goodput that it has added. The limit
   ends if the other routers stop. If the router cannot report an overload, a probe of a remote one starts at 1.7 times the goodput. A probe lasts two rounds, or up to five while the goodput rises.
2. A **handover** removes the least preferred router. That router supplies only what the others lack of 92% of the goodput, so that their rates rise.
   It is closed when they reach 95%, and stays if they stop rising.

A round lasts for 100 slices, within 0.25 to 1 s, and for at least three round trips. The least preferred router is a draining one, then a remote one,
then one with a clearly longer round trip, and then the one that delivers least. A remote router must multiply the goodput by 2.2.

While the routers wait more than 250 ms for their own upstreams and the link is not full, the path instead opens up to four routers without
a rate limit or a handover, because [their uplinks add up](../docs/forwarding.md#which-generation-is-next).

Otherwise a router is closed at once if it delivers less than 5% of the goodput or 10 packets per second, if it loses over a fifth of its packets, or if its probe
meets a much longer queue. It gets no probe for about 8 s. The router that delivers most is exempt. A path with a full link returns to its first router
when that has recovered.

| Condition | The next cycle starts |
|---|---|
| The goodput falls by 30% | At once |
| The link or the rate limit is not full, a remote router or TCP is in use, or the path's first router has failed or was congested | After 1 s. That doubles with each cycle that gains nothing, up to 4 s |
| Otherwise | Once after the start, and then after 15, 30 and every 60 s |

## Finding interfaces

Linux cannot tell a phone's hotspot from a home's Wi-Fi, so name a Wi-Fi interface that you know to be unmetered in its own `--via`.
A bridge, bond, VLAN or virtual Ethernet counts as wired. A default route counts in any routing table, as one next hop of several, and in
the form of the short prefixes (up to /6) with which a VPN overrides it. If only a rule for the interface's IPv4 address selects its table, the path
binds to that address. The fetch looks for new interfaces twice per second, or for 2% of the time if the routing tables are large. It exits with code 2 if it
has no path at the start.

## Existing outputs

An existing output of the right size is hashed on up to 8 cores. If both files have at least 2 MiB, and the output is at most 32 times as large, the fetch reads a differing output once more, to look for a rollback delta.
