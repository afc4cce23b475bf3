# Router faults and stale state

## Method

`router_faults_test` simulates the whole stack on random graphs with cycles: 2 origins, 3 to 10 routers, 4 clients, up to
10% independent or burst loss per link, and crashes, pauses, partitions, one-way faults and flapping. It measures the
longest time without an innovative slice while one path stays intact. That one number covers both the move to another
path and the resumption after an outage. The limit is 1 s.

The first 300 seeds passed with a maximum of 0.68 s. The bugs appeared only between 300 and 10,000 seeds.

| State | Seeds | Above 1 s | p99 | Maximum |
|---|---|---|---|---|
| First whole stack | 3,000 | 9 | 0.70 s | 5.33 s |
| After fixes 1 to 3 | 6,000 | 8 | 0.63 s | 6.71 s |
| After fix 4 | 4,000 | 3 | 0.56 s | 2.49 s |
| After fix 5 | 10,000 | 10 | 0.58 s | 2.36 s |
| After fix 6 | 10,000 | 4 | 0.60 s | 1.38 s |

Other changes landed between the rows, and any change alters every trace, so the counts also vary by chance.

## Causes

| Fix | Seeds | Cause | Change |
|---|---|---|---|
| 1 | 1515 | A paused router answered a 3 s old Hello first. The session started with a 3 s round-trip time, and repeated a lost Confirm after 5 s | Later Challenges are samples, and a much lower minimum restarts the estimate |
| 2 | 2745 | Rejected demand left the request window, so each retry during an outage started another generation. One console had about 40 active, and the others waited behind them | No generation starts while every hop rejects the content |
| 3 | 1157, 1847 | A burst of 17 or more lost packets lasts 1 s at 16 Hellos per second | More copies of Hellos |
| 4 | 788, 3655, 5313 | After short outages, the rate of a 100 Mbit/s link fell to between 10 and 140 packets per second | Passed after changes to the congestion controller |
| 5 | 2424, 2786 | Packets that queued during a router's own pause inflated its round-trip times. A neighbor that failed next stayed a next hop for up to 5 s | Samples that span a local pause are dropped |
| 6 | 6919 | The resumed router echoed the timestamps of those packets, which inflated its neighbor's estimate | They are not echoed |

Seed 2786 looked like a routing bug, since a router ignored a live neighbor. The routes were right, and the liveness
timeout under them was wrong.

## What remains

In 3 of the last 4 seeds, one loss burst drops every probe of a client for about 1 s. Faster probing would shorten that,
but would raise the packet rate of every console during an outage.

In the fourth (9292), one console waits behind the backlog of another. Under flapping, a console with two paths still
accumulates 26 to 67 active generations, and a router requests upstream in arrival order. Two further fixes failed:

| Attempt | Result |
|---|---|
| Start nothing while retries exceed the sum of the windows | The maximum stretch of scenarios/mesh.toml rose from 1.04-1.06 to 1.13-1.29 over 4 seeds |
| Retry demand that had no route before starting a generation | The peak of active generations was unchanged in 5 of 5 seeds |

[cold-restart.md](cold-restart.md) continues with fair queueing between faces.

## Stale state

scenarios/restart-storm.toml restarts 10% of 50 routers three times under 200 consoles. The baseline drops every
stateless reset, so neighbors keep their sessions until these expire. Simulated, seed 1:

| Design | `recovery_time_s` p50 | p99 | Stretch p99 |
|---|---|---|---|
| Stateless resets | 0.27 | 0.37 | 1.04 |
| Session expiry only | 9.61 | 10.66 | 1.48 |

On real processes, with a quarter of the access rates and content size, two runs had a p99 of 0.38 and 0.43 s. A third
had 1.02 s, and was invalid because the emulator lagged by 42 ms on a busy machine. At those rates `uplink_burst_ratio`
is 1.34 on both back ends. The likely cause is the roughly 30 Hellos that a reconnecting face sends in its first 100 ms.

Two fixes for burst loss had multiplied there: Hellos 2 ms apart, and three copies of each for 300 ms. A client now copies
only its first Hello. Simulated with 1,000 fetches of 100 KB at 10% burst loss, two seeds, p99 time went from 316-322 ms to
334-342 ms, and bytes received per content byte from 1.158 to 1.137.

## Every path is quarantined

Seed 404641 of `rankcast-testbed check` violated P3, in 0.1.0 too. The consoles' router had a near parent that corrupted every
slice. Its far parent had quarantined its own only parent, which had corrupted 2% of its slices for 1.3 s.

The first guess was that the far parent routed through the consoles' router. The costs say otherwise: each path had one quarantined
link of cost 128, so the near one stayed shorter, 129 against 130. The rule that tries quarantined neighbors in turn ranked only
the neighbors of one router. The cost now halves every 2 s without a wrong slice, which orders the quarantined links of the whole
network by their latest evidence.

## Progress after a mismatch

Seed 600342 timed out at `23cdb83` although slices arrived throughout. A corrupting router had put wrong slices into all 16 open decoders, and the
clean path ran at 80 packets/s. No slice counted as progress after a mismatch until a generation verified, and the clean path needed more than
the timeout to complete the damaged generations and then a correct one. The next commits passed the seed only because the timing had changed.

Now only the slices of a node that has sent a wrong slice are excluded. With that change alone, the seed passes at `23cdb83`. We rejected two
other rules on paper. Excluding faces instead of nodes would never time out, because a stalled path opens new faces. Undoing the progress at the next
mismatch fails on this seed, which has seven in a row.

The rate itself is a fault of the controller, and is not explained: the path had at least 3 Mbit/s, behind a shared CoDel queue and after four partitions.

## Failed seeds of the checker

A change of timing moves a failure to other seeds, so diagnose each at the commit where it failed. The first run, of seeds 3000001 to 3010016,
failed 19 at the commit "Do not move a request that waits only for upstream repairs".

| Violation | Seeds | Cause |
|---|---|---|
| PIT entries remain 10 s after the last fetch | 3000649, 3000735, 3003511, 3004041, 3007596, 3008179, 3008800, 3009241, 3009502, and 920135 of another run | The demand of a console that had gone; see below |
| The same | 3002771 | An origin's repair crossed a router that corrupted 0.9%, and ended 7 s after the last fetch. An idle entry lasts 5 s more. [error-location.md](error-location.md) shortens the repair |
| A fetch has not ended after 120 s | 3006438, 3007267, 3008954 | 92% of the attempts failed; see [error-location.md](error-location.md) |
| A timeout, with `udp-blocked` | 3002528 | After one mismatch no slice of that node was progress, on a path that needed more than the timeout for a generation |
| A late error, with `udp-blocked` | 3009763 | The link model delivered a queued packet over a link that was down; see [tcp-transport.md](tcp-transport.md) |
| Timeouts and slow fetches, with `degraded` | 3003542, 3006787, 3009162, 3009362 | Requests lost their position in the queues of saturated routers; see [detours.md](detours.md) |
| A publish fails although both origins are up for 1.5 s | 5008912, of the second run | A restarted origin refuses every earlier ballot. Each restart doubled the backoff that is meant for racing publishers. It now starts again when the reachable origins change, which cut the time after ten restarts from up to 3.7 s to 0.12 s |

### The demand of a console that has gone

Every one of these seeds had a corrupting router, so we guessed that routers kept asking each other after a failed verification or a detour.
That was wrong. A dump of the PIT showed that the demand belonged to a console that had exited, and whose close the router had never seen. Its session
lasts 5 s over UDP and 10 s over TCP, the router keeps requesting for that time, and the parent's idle entry lasts 5 s more. The corruption
only kept the Interests from being answered.

A neighbor with open requests probes every 100 ms, so a router now ends the waiting Interests of a face after 1.5 to 3 s without a packet. The sum
is then at most 8 s for any idle timeout. Shortening the idle timeout or the idle entries instead would have cost sessions and decoders that are still useful.
With every close suppressed and a corrupting router forced, 4 of 300 `udp-blocked` seeds failed before this change, and none with it alone.

Later seeds are in [failed-seeds.md](failed-seeds.md).
