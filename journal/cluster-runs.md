# The release on separate machines

## Problem

80,000 consoles at 1.07 Tbit/s need about 2,000 cores, and traffic between machines costs far more than loopback.

## Design

- Daemons see only loopback. The shard of a link's downstream end emulates the link, and the other shard forwards packets
  through a tunnel that batches them into frames of up to 60 kB. Sequence numbers reveal the network's own loss, which was
  0.003 to 0.02% of all packets.
- Shards share only a start time. A completion message would have let them stop early, but it would also have been the
  start of a control channel, so each runs until `timeout_s`.
- One region of two edge routers runs on one machine. At full size, 0.8% of the bytes crossed between machines.
- Validity was first judged per shard. With hundreds of shared machines some shard always exceeds 5 ms, so before the
  large runs it was changed to the p99 over all packets. The summary still counts the shards over the limits. Under the
  per-shard rule the full-size run would be invalid (27 of 247 shards).

## Steps

| Step | What it showed | Change |
|---|---|---|
| 193 consoles, 3 machines | 5 Gbit/s took 60% of 8 cores, with 55,000 context switches per second; p99 lag up to 4.6 ms | Longer tick and memory touched in setup (link-emulator.md) |
| The example on one such machine | 7.3 Gbit/s is at the limit of a valid run | Zipf exponent 0.1, so that the busiest region fits |
| 1% | Passed. Recovery after a crash took up to 1.6 s, against 0.15 s after a pause | None before the larger runs |
| 10% | Passed, with the same per-router figures | None |
| 100%, first attempt | Launching 247 shards took 39 s, and the start time allowed 40 s. Two shards were in time, and ran alone until `timeout_s` | 80 s of margin |
| 100% | Passed | |

docs/performance.md has the figures. The small runs suggested that the slowest consoles would be those of crashed
routers. At full size the tail came from slow machines instead: all 507 consoles above 1.2 were in 15 regions, and the
worst three machines showed 50 to 70% steal time.

A stronger skew needs larger machines, or consoles on other machines than their router. The second would put 77% of a
console's bytes into tunnels, and was not tried.

## The 6 GB patch

The first attempt used exactly 1% of the network: 6 edge routers on 3 machines, with 800 arrivals over 2,500 s. All
fetches were correct, with 0.006% rank waste, but the run was invalid (p99 lag 22 ms) and p99 stretch was 1.31. The
guess that the busiest machine would sustain its mean of 6 Gbit/s was wrong: arrivals took it above 8 Gbit/s, and it had
54% steal time while the slowest consoles ran. The other two machines had a maximum stretch of 1.05, and the consoles
that met the faults 1.10.

The second attempt spread the same consoles over 50 edge routers, and started them within 20 s. It was valid, with a p99
stretch of 1.058, but its consoles were much closer to each other's position in the patch than in a release.

The committed scenario returns to 6 edge routers, with arrivals over 3,100 s so that the last fetch ends within the hour. That
is the release's own rate, and the machines kept about half of their CPU time. The run was valid.
