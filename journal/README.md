# The journal

Each entry is one design decision: the problem, the options with their numbers, and what failed. Its figures are those of its time; the manual has today's.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [The limits that a crowd is measured against](crowd-limits.md)
- [Limits that were reviewed as possible bugs](inherent-limits.md)
- [The baseline commit](baseline.md)

## Ordering a crowd, and choosing routers

- [Ordered service](ordered-service.md)
- [Where ordered service lost time](order-losses.md)
- [Ordered service at the size and duration of a release](long-crowds.md)
- [Ordering on a host that stalls](host-stalls.md)
- [The goals of ordered service, and what was measured](ordering-goals.md)
- [The thresholds of ordering, overflow, discovery and routing in 0.5.0](ordering-constants.md)
- [Overflow: using the ports of other regions](overflow.md)
- [Offers: why moves were late, missing or too many](overflow-offers.md)
- [Choosing among the routers of a path](router-selection.md)
- [One selector for routers and transports](endpoint-selector.md)
- [Announcements and referrals](discovery.md)
- [A public address of each IP version](second-address.md)
- [Failover, backup paths, budgets and the rate limit](client-paths.md)
- [The thresholds of a path in 0.5.0](path-constants.md)
- [Path scheduling and the end of a fetch](path-scheduling.md)
- [One deadline per Interest](interest-deadlines.md)
- [The client's window on long, fast paths](client-window.md)
- [A connection that outlives its fetch](connection-reuse.md)
- [Client packets during an outage](outage-traffic.md)
- [A capacity that the admission keeps true](idle-ports.md)
- [A console waits only on the rate that it has shown](shown-rates.md)
- [When an announcement is withdrawn](announcement-damping.md)

## Congestion control

- [Congestion control](congestion-control.md)
- [A controller on a published model](congestion-model.md)
- [Sharing a bottleneck](shared-bottlenecks.md)
- [Finding a share from probes of the face's own bottleneck](bottleneck-probes.md)
- [Crowd membership, and the causes of the large misses](crowd-membership.md)
- [The fair rate of a crowd](fair-rate.md)
- [Telling a policer's loss from random loss](loss-law.md)
- [Random loss above 10% in a group](heavy-random-loss.md)
- [A share beside TCP](tcp-competition.md)
- [No collapse where TCP works: each goal, and what misses it](link-goals.md)
- [Clocks that run at different rates](clock-rate.md)
- [An oscillation on long paths](long-paths.md)
- [How often a receiver reports](feedback-rate.md)
- [Background mode](background-mode.md)
- [Links whose rate varies quickly](varying-links.md)
- [One share for a console over TCP](tcp-sharing.md)
- [Limits at the sender](sender-limits.md)
- [Congestion control of the message stream](message-congestion.md)

## Sessions and coding

- [The session in three layers, and wire version 2](session-layers.md)
- [Loss repair: the sender attributes losses](loss-repair.md)
- [Small fetches under burst loss](small-fetches.md)
- [Detecting dead neighbors and stale sessions](face-liveness.md)
- [Who gets a face when the table is full](face-admission.md)
- [Dead source ports and lost segmented messages](defective-paths.md)
- [TCP where UDP is blocked](tcp-transport.md)
- [Passing HTTP proxies](http-proxies.md)
- [Handshakes at tiny shares](tiny-shares.md)
- [The codec](codec.md)
- [Source segments first](slice-coding.md)
- [Locating wrong slices](error-location.md)

## Forwarding, caches and scarce uplinks

- [Which generation a console requests next, and from whom](request-order.md)
- [Frames that arrive in any order](unordered-frames.md)
- [Taking a generation from the neighbor that has it](neighbor-caches.md)
- [Crowds behind small caches, with ordered service](scarce-crowds.md)
- [Scarce uplinks and caches: goals and results](scarcity-results.md)
- [Answer policy, and where coding gains](answer-policy.md)
- [How far a partial subspace travels](partial-rank.md)
- [Which parent a router asks for a generation](parent-affinity.md)
- [Fetching from neighbors that are not closer](detours.md)
- [Uplinks and caches that add up](shared-caches.md)
- [Peer groups under faults](peer-group-stability.md)
- [Which request goes upstream next](upstream-scheduling.md)
- [The request window on a cold path](cold-path-window.md)
- [The PIT under delay and overload](pit-overload.md)
- [Cache eviction](cache-eviction.md)
- [Reading the disk tier](disk-tier.md)
- [Router faults and stale state](router-faults.md)
- [Recovery of a loaded router](cold-restart.md)
- [Serving while no origin is reachable](origin-outage.md)

## CPU and memory

- [Where a router's CPU time goes](router-profile.md)
- [The router's rules and constants](router-constants.md)
- [Long bursts and shared wake-ups for a crowd](crowd-bursts.md)
- [A saturated worker](saturation.md)
- [A storm of handshakes](handshake-storm.md)
- [Pauses of a worker](worker-pauses.md)
- [One router against its targets](router-targets.md)
- [Serving child routers from several threads](send-threads.md)
- [Router speed](router-speed.md)
- [The cost of contended consoles](contended-router-cost.md)
- [Cold ingest](cold-ingest.md)
- [UDP batching](udp-io.md)
- [Wake-ups](wake-ups.md)
- [How often a console wakes](client-wake-ups.md)
- [A router's memory](router-memory.md)

## Names, origins and trust

- [One ordered history per name](name-history.md)
- [Routing and the catalog](routing-and-catalog.md)
- [Epochs in sequence numbers](sequence-epochs.md)
- [A restore of all origins ends with a command](explicit-recovery.md)
- [Reads after an interrupted vote](interrupted-votes.md)
- [Votes whose content is lost](abandoned-votes.md)
- [Racing publishes](racing-publishes.md)
- [The origin's store and the transfer procedure](origin-store.md)
- [Repair without a peer, and verification against the disk](local-repair.md)
- [The latency of a small publish](publish-latency.md)
- [Channels and embargoes](channels-and-embargoes.md)
- [Hiding the names under embargo from routers](hidden-names.md)
- [Switching a channel at the release](scheduled-switches.md)
- [Signed denials](signed-denials.md)
- [Signed listings](signed-listings.md)
- [Node identities](node-identities.md)
- [Entitlements](entitlements.md)
- [Revocation in routers](revocation.md)
- [A router's report is durable state](durable-reports.md)
- [A recovery gives each name one record](recovery-plan.md)
- [The keys of restricted names on a mirror](restricted-mirror-keys.md)

## Installations and updates

- [Signed component statements](component-statements.md)
- [Which version may delete which files](product-identity.md)
- [Directory trees and updates](tree-updates.md)
- [Rollbacks, skipped versions and fixed builds](rollbacks-and-chains.md)
- [Withdrawing a base that later versions use](withdrawn-bases.md)
- [Committing a directory from a log](commit-log.md)
- [Staging, resume and the end of a fetch](staging.md)
- [One pipeline from the network to the disk](disk-pipeline.md)
- [Warming routers with an update](update-prefetch.md)
- [Staged versions stay where they are, and `commit` plans again](staged-versions.md)
- [Shared paths and reconciled records](shared-paths.md)
- [One search decides whether a later version is installed](later-versions.md)
- [An error is not an absence](errors-and-absence.md)

## Libraries and operations

- [One client library for three platforms](client-library.md)
- [HTTPS mirrors](mirrors.md)
- [Several titles under one rate limit and one budget](fetch-queue.md)
- [Assumptions about libraries](library-versions.md)
- [The admin endpoint](admin-endpoint.md)
- [Rollout surveys](rollout-surveys.md)
- [Accounting for bytes and failures](accounting.md)
- [What a run of `mirror` may trust](mirror-runs.md)

## The testbed and measurements

- [The main job as a scenario](release-scenario.md)
- [Making the simulator deterministic, parallel and fast](simulator.md)
- [The link emulator](link-emulator.md)
- [Shared links in the testbed](shared-links.md)
- [What scenarios could not express](scenario-features.md)
- [Computing the fair time](fair-time.md)
- [The CPU cost of the testbed](testbed-cost.md)
- [The path of a burst through the testbed](burst-path.md)
- [The cost of a console in the testbed](console-cost.md)
- [The next target, simulated](next-target.md)
- [The release on separate machines](cluster-runs.md)
- [Complete measurements up to release `3e2d03f`](measurement-sweeps.md)
- [The manual's measurements at `787e7854`](earlier-measurements.md)
- [Measuring routers that serve everything at once](mixed-routers.md)
- [Measuring contention on real processes](contention-benchmark.md)
- [Comparison with TCP downloaders](peer-benchmark.md)

## Tests and CI

- [Independent check of the promises](promise-check.md)
- [The history check on separate machines](promise-check-machines.md)
- [Checking the promises on random fault schedules](promise-checker.md)
- [Telling a fix from a change of timing](failed-seeds.md)
- [Tests that hold for any nearby constants](seeded-tests.md)
- [Review of changed tests](test-strictness.md)
- [Build and lint time](build-time.md)
- [CI in parallel](parallel-ci.md)

## Bugs

`bugs/AREA` has one entry per fault. Most are named after their case in `tests/e2e/cases/AREA`. The cases of guessed products were replaced by the
model test of [component statements](component-statements.md).
