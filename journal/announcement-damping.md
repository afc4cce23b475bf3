# When an announcement is withdrawn

Announcements are flooded through all nodes, and each costs 1.2 kB per link and two signature checks per node. Two bugs pulled in opposite directions:
[stalls flooded the network](bugs/links/stalled-routers-flood-origin-links.md), and [failed sites stayed announced](bugs/operations/lost-region-stays-announced-after-core-restart.md).
`AnnouncementTest` runs three tiers with each direction of `--peer`; at first, only the outage of one router below a parent that it names was handled correctly.

## Damping

| Option | Result |
|---|---|
| **A neighbor is lost after 3 s of silence, and a router replaces its validator after 2 s** | Stalls of 1.5 s of all three tiers: 173 to 579 kB on an origin's link before, and none now (simulated) |
| The interval between claims doubles up to 30 s, until an announcement lasts for a minute | Built first. An independent model tester saw routers unannounced for over 12 s after several of an operator's steps within a minute |
| **One announcement per 30 s, after a burst of 8** | Bounds longer stalls: 480 routers that all flap cause about 20 kB/s per link (computed) |
| A short message that revives a withdrawn announcement | Not built. Nodes of 0.5.0 would keep the router withdrawn for up to 30 minutes |

## Who withdraws the routers of a lost validator

| Option | Result |
|---|---|
| The parent that has received the announcement on the validator's incoming face | The bug. A restarted parent has it from an origin, and `--peer` can have either direction |
| Every neighbor, by the validator's certificate, as the tester suggested | Built, and wrong twice. An edge router whose own link fails withdraws its siblings when it returns. And self-enrolled routers share one certificate, so any loss withdraws every router. The first version of the test had named routers, and passed |
| **Every neighbor that is not downstream by the routing distance, by the validator's node ID** | The ID is an unsigned extension field. It gives nobody more power, because withdrawals are unsigned too |
| A short lifetime | Not built. 16,000 routers that renew every 5 minutes would cost 64 kB/s per link |

The test showed four more ways to a wrong log:

- If a validator restarted within the announcer's check interval of 250 ms, the router kept an announcement that others had withdrawn or that nobody watched. The end of the session now counts.
- A router that restarted together with its validator and all neighbors of that left its old announcement. A new run withdraws others at its address, once, so that two routers at one address cannot alternate for ever.
- A withdrawal was forgotten after 300 s, and a router that returned later flooded the old announcement again. It now stays until the announcement expires or the log is full, and answers such a copy.
- An outgoing face keeps its ID across sessions, so a router never sent a restarted parent what it had received from the previous run.

An independent model tester then found three faults of the first version, of which the first two were new:

- After a closed session, the routes no longer showed the neighbor's direction, so a router that changed its `--peer` withdrew its former siblings. The direction is now sampled while the neighbor responds.
- An announcement that had passed a node of 0.5.0 lacked the ID, also after the upgrade had ended. Any copy now supplies it, and so does a sender whose key is in the validator's certificate.
- A router that its own child had validated stayed announced when both failed. The loss of a neighbor now also withdraws its own announcement, unless that is newer than its silence.

**Cost.** A crashed router gets referrals for 3.5 s instead of 0.5 s. A router that has flapped more than 8 times can stay unannounced for 30 s after it recovers. A reconnecting child sends its parent the whole log.
Nodes of 0.5.0 send no validator's ID, so a failed site of self-enrolled routers of that release stays announced.

**Open.** If a router, its validator and all upstream neighbors of that fail within 3 s, and the router does not return, its announcement stays until it expires. Nobody who runs has had a session with it or its validator.
