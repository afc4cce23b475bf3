# The history check on separate machines

## Question

On one machine, a killed process keeps its page cache, a partition is a relay that drops datagrams, and all commands share one clock. Do the promises
also hold when virtual machines lose their unsynced writes, are cut off from each other in one or both directions, and are replaced by empty ones?
Does the check notice it if the product omits its fsyncs?

The smallest network that answers this has 10 machines: 3 origins, so that a majority survives one loss, 2 parents and 2 edges, so that each tier has an alternative,
a publisher, and 2 clients, so that one can observe what the other has missed.

## Design

Each machine runs one command that starts its role and appends to its own record. The machines share only their arguments: names and contents follow from the seed and the time.
The merge produces the same `History` as a local run, so the existing checks apply unchanged.

| Problem | Rejected | Chosen |
|---|---|---|
| The checks need the times of the faults | The log of whatever injects them. That ties the check to one tool, and misses unplanned outages | Each node probes its neighbors 20 times per second while it runs. A link is live only between two round trips that are at most 0.5 s apart, so a crash, a pause and a one-way partition all count |
| A replaced machine loses its record | Copying records during the run | Its neighbors have recorded their round trips with it. A reply has the IDs of the run and of the disk, which tell a reboot from a replacement |
| Linearizability needs one clock | Wall clocks, which differ by tens of milliseconds | The fastest round trip to the publisher in each 10 s bounds a clock's offset and drift. Each operation is widened by those bounds, so an error of a clock can hide a violation of that size, but cannot cause one |
| A restarted origin repairs a lost copy from the others, which hides a missing fsync | Restarting one origin at a time, alone | Its machine hashes the store before the daemon starts |
| A power loss kills the recorder with its fetches | Dropping those fetches | It records each start, and completes the record from the disk after the restart. Outputs are reused, so the next fetch sees whether the last one was durable |

## Results

Measured on 10 virtual machines with 1 or 2 cores and an MTU of 1,500. The clients had a round trip of 20 ms and 4% loss in each direction. The limit of a stall was 3 s, as on one machine. Each row is one run.

| Build and profile | Faults | Commands | Clock error | Longest stall | Violations |
|---|---|---|---|---|---|
| `787e7854` with fsync disabled, `names`, 30 s | Power loss of all origins and of one client | 382 | 24 ms | 1.86 s | 104, among them 24 of `durable_copies` and 7 of `durable_outputs` |
| `787e7854`, `names`, 270 s | 14 power losses of machines, twice of all origins at once; 4 partitions, 2 of them one-way; 2 pauses; a kill; an origin and a parent replaced | 3,116 | 32 ms | 2.45 s | 0 |
| `787e7854`, `crowd`, 170 s | 6 power losses, once of all origins; a partition; a pause; an edge replaced | 284 | 27 ms | 0.54 s | 0 |
| `54cc691f`, `components`, 200 s | 21 power losses of both clients, 7 of all origins and 6 of an edge; 4 partitions | 2,460 | 26 ms | | 0 |
| `e165f7ee`, `names`, 170 s | 16 power losses, twice of all origins; 7 partitions, 4 of them one-way; 3 pauses | 2,254 | 25 ms | 0.82 s | 0 |
| `5eb9791a`, `names`, 370 s | 16 power losses, twice of all origins; 4 partitions, 2 of them one-way; 2 pauses; a kill; two origins and a parent replaced in turn | 4,593 | 23 ms | 1.27 s | 0 |
| `5eb9791a`, `crowd`, 170 s | As in the first crowd | 262 | 22 ms | 0.42 s | **1**, of `fair_time` |
| `5eb9791a`, `components`, 120 s | 9 power losses of both clients and 6 of all origins; 5 partitions | 1,357 | 21 ms | | 0 |

The first row shows that the power losses are real, and that the check notices them. The derived outages agreed with the injected ones, except that they begin up to 2 s early where both ends of a link lost their last rows.

The faults did not excuse most commands. In the second run, 939 of 1,080 successful fetches had to return a current record, 429 of 553 publishes had a majority throughout, and the origins had 367 confirmed copies at their restarts.
In the third, 98% of the consoles arrived at a full port, and one sample of `rankcast_waiting_consoles` showed 13 and 6 at the two edges. Its 40 timeouts all named only an edge that was down or cut off.

In the fourth, one client's disk was limited to 400 operations per second, so that commits last longer. Power losses ended 112 updates and uninstalls, and `recover` completed 20 of them.

### The violation of `fair_time`

In the last crowd, a fetch of 10 MB from one edge took 69 s, during most of which the other edge was being replaced. Its router first announced a finish in 39 s, and postponed it while shorter fetches arrived.
The check's equal share would have delivered the content 2.19 times, and its limit is 2. The next of the 97 judged values were 1.96 and 1.94, and the median was 0.29. The first crowd had a maximum of 1.98, so the cause is probably not a late change.

The check divides the port among the consoles that were really present. The order finishes others early, so that share is larger than equal sharing would give. A fluid replay of the same arrivals under equal sharing
finishes this fetch after 47 s, or after 59 s if headers and loss take 7% of the port; it assumes that failed fetches ask for their whole content until their real end. By that estimate the fetch took 1.2 to 1.5 times its fair time, which is within P4.
The replay was made after the failure, for this one fetch. The check and its limit are unchanged, the run was not repeated, and the router's postponement was not traced.

### Limits of the method

A replacement took 40 to 50 s and delayed the later faults by as much. In the second run the replaced parent therefore returned 22 s after the load, and two planned power losses did not take place.

Not covered: channels and embargoes under a real power loss, a reboot of the kernel (the power loss drops unsynced writes and kills the processes), and the loss of the publisher.
