# What scenarios could not express

**Problem.** A search for hard cases had to work around the scenario format. A hot region needed `zipf_exponent = 12`. All remote routers were equally far.
A core router had one private link per child, so its port was never a limit. No fault changed the loss, so the recovery from a gray fault was untested.

| Feature | Chosen | Rejected |
|---|---|---|
| A client group's region | `regions`, filled in turn, so that the counts are exact | Weights per region: several groups express the same |
| Round trips between regions | `[[region_rtts]]` with two lists, added to links between nodes and used for remote routers | A matrix, which has 10,000 numbers for 100 regions |
| A port that links between nodes share | `egress = true` on `[[links]]`, which reuses the egress hop | A second kind of port. One queue for children and consoles is the harder case |
| A change of the loss | `add_loss`, independent of the class's loss and after the last queue, so that overlapping faults combine and a lost packet uses capacity | Replacing `loss_rate`: a route has several hops on several threads, and a Gilbert model has a maximum rate |
| TCP flows that start and stop | The flows pause and keep their windows, as a video player's connection does | New flows for each period, whose packet numbers would collide with queued packets |
| The disk tier in `simulate` | The real disk cache on the simulated file system, which forces payload bytes | A cache without payload: its slots are checked by their bytes |

Only the upstream node's port is crossed, so a link that carries content in both directions is limited in one.

**A wrong first result.** `egress_limit_mbps = 8` let four consoles fetch 4 MB in 0.28 s instead of 4 s. Without payload bytes a Data packet has 21 bytes, and the
limiter counted those. It now adds the omitted bytes, as a path's budget already did.
