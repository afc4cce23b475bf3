# Review of changed tests

A model that wrote none of the changes reviewed every removed or changed line of an existing test since `968c958`, and the earlier changes that
[the promise check](promise-check.md#review-of-changed-tests) had called weaker.

    git diff 968c958 --diff-filter=MD -- tests

## Changes since 968c958

| Test | Change | Verdict |
|---|---|---|
| `RemovalTest.FullOriginThatHasMissed...`, `test_restored_store_does_not_vote...` | The restarted origin caught up before another one stopped | Weaker. Both have their original order again |
| `RemovalTest.FailedPublishCannotTakeEffect...` | It became a test with four origins and no restart of all | Weaker. The original is back beside it |
| `ScheduledSwitchTest.OneHolderSwitches...AfterAPowerLoss` | The holder caught up before the other one stopped | Weaker. See below |
| `tests/promises/reachability.py` | It demanded no progress from restarted origins | Weaker, and already undone in `1a99000` |
| `RemovalTest::has_payload`, `AliasTest.UnpublishDuringAReplicationNarrowsIt` | They subtract the larger spare files | As strict: half of the payload counts as present, and the replication stops after the same generation |
| `history_faults.cpp` | Snapshots at every origin count, and beside other losses | Stricter: every earlier fault is still allowed |
| `ChannelTest.LaterRunRefusesTheOlderRecord...` | Two state files instead of one | As strict: the count is exact, and the first record is kept on purpose |
| `test_installation.py` | It also kills each `unlink`, and expects no displaced file | Stricter |
| `test_cluster.py`, and `deployment.py` and `name_faults.py` of the promise check | `publisher.pub` also has the network's key | As strict. The check's clients now require proofs, so only `FalseDenialTest` and the fault cases cover denials without that key |
| `publish_test.cpp`, `router_network.cpp`, `peer_resolver_test.cpp`, `test_stored_releases.py`, `test_stored_installations.py` | Extracted helpers, a new parameter | The same inputs and assertions |
| `DeltaChainTest.FixedBuild...` | One test became four | Three have the original limits. The original input, a changed file on a cancelled base, now allows a second preload. That is weaker, and the cost of not revealing the cancelled file |
| `ProductIdentityTest` | Two pairs of versions with few common paths need a base or a channel, as do `alpha` and `beta` | Weaker by name alone, where they look like expansions that must not delete each other. `version_without_base_keeps_stale_file` has that check as an expected failure. With a base or a channel, the original trees pass |
| `numbered_expansions_delete_each_other` | Its third check moved into that case | As strict. The two checks of deletions can now fail CI |
| `RandomUpdateTest` | Every version without a base was fetched by a channel | Weaker, and restored: only a pair without a common majority of entries may use one, after an assertion that its fetch by name deleted nothing |
| `test_package.py` | It waits for the scheduled switch instead of using `fetch --wait` | As strict for the example, and it adds a version that must not appear early |
| `ScheduledSwitchTest.HolderThatLosesPower...`, `MembershipTest`, six fault cases | The exact slot in a new epoch; extracted helpers | As strict |
| `PeerResolverTest.ChangesTheAddressOnly...`, `TcpLossBurstTest` | One more report, for the failed first lookup; an explicit start | As strict: the sequence is exact, and no later failure causes a report |

The first four rows had one cause. The fix for undetected snapshots first made every restarted origin wait for more neighbors, and the tests were changed to match.
The witness then removed that wait for a restart without a reboot, but the simulated origins had no witness. `OriginCluster::enable_witnesses()` gives them one.

One original cannot pass: an origin of three that loses *power* while another is down looks like a snapshot, and does not vote. That is the
[documented cost](../docs/name-history.md#catching-up) of the fix. Three tests replace it: the original order with a restart, the power loss with a catch-up, and
the original order with the power loss, after which the only remaining copy of the switch must take effect once the other origin is replaced.

## Second review

Another model, which wrote none of those changes, reviewed the two files that the first reviewer had changed itself, and ran the original of each test that was still weaker.

| Test | Observation | Verdict |
|---|---|---|
| `TcpFallbackTest` and its derived suites | Every earlier expectation has its limit, and fatal assertions were added. The wait of 300 s instead of 60 s only matters to a seed that has already missed its limit of 10 to 20 s | Stricter |
| `test_promises.py` | One valid history became an invalid one, and two invalid commands were added | Stricter. A run of the check still exits 0 for that history, as before |
| The three `ScheduledSwitchTest`s of one holder | Origins now copy a switch, so the third origin had it too. All three passed with an origin that never writes a switch to its disk | **Weaker than the first review found, and restored.** In `SingleHolderSwitchTest`, only the restarted origin has the switch, and all three fail with that mutation |
| The original order of that test, with the power loss | It fails | It cannot be restored. The remaining origins see the same as in `MembershipTest.SnapshotDoesNotVote...`, where a vote undoes a publish |
| The two `RemovalTest`s with witnesses | Without a witness, both fail: the restarted origin has not caught up | As strict for a restart of the process, which is what they do: the daemon always has a witness. Without one, they would test a reboot, as in the row above |
| `DeltaChainTest` with a changed file on a cancelled base | The second preload has 2.0 MB, and the original limit is 0.5 MB | It cannot be restored. The first preload has one key, and `DisclosureTest.VersionHasNoKeyOfAnUnreleasedBaseWhoseFileItChanges` forbids that key in the fix. Only a format with a key per segment could meet both |
| `RandomUpdateTest` | Seeds 9, 17 and 22 of 30 use the channel. Their versions have no base, and share the program and at most one other file. By name, two are refused without a change, and one is installed beside the old version | Tightened: no other default seed may use the channel, so those are as strict as before. The three are [`version_without_base_keeps_stale_file`](bugs/outputs/version-without-base-keeps-stale-file.md), because numbered expansions with a changed tool have their shape |

## Changes since 342685e3

A model that wrote none of them read each removed or changed line of an existing test, the descriptions of the 61 deleted cases, and the names of the 34 deleted unit tests, with the bodies of those that are not about names.

| Test | Change | Verdict |
|---|---|---|
| 61 cases in `outputs` | Deleted with the inference | Intended. Each varied names, bases, programs or overlap, which no rule reads now. Three also had a file `LICENSE` beside another product's directory `license`; `ComponentCoexistenceTest` has that again |
| `ProductIdentityTest` and its neighbors | Deleted | **Weaker, and restored.** Four tested rules that still exist: a file against another component's directory, two outputs without records, and a record whose files another release has changed. They are in `ComponentCoexistenceTest` |
| All directory publishes, and `TreeFixture`'s default channel | They state a component, and comparisons omit `.rankcast-components` | Intended by the two breaks. The same assertions |
| `copied_output_keeps_files_of_{padded_base,earlier_publisher}`, `skipped_versions_beside_game_keep_files`, `rollback_after_earlier_installation_keeps_files` | A warning may replace the deletion | Intended, but with the warning they checked no file. **Tightened:** every expected file must have its bytes |
| `test_stored_releases.py`, `test_stored_installations.py` | Updates by a channel or with `--adopt`; by name, a file stays | Intended. **Tightened:** that file must exist. The update by name now displaces an unmodified file, so that check is gone for one output |
| `commit_into_restored_output_keeps_dropped_files` | It restores a copy with its records | The same expectation on an easier input. Bare files have no statement, so that is intended |
| `PartialDownloadsTest`, `RandomUpdateTest`, `TreeCrashTest`, `Format1LeftoversTest` | Statements instead of overlap | As strict. `RandomUpdateTest` no longer exempts three seeds |
| `test_upgraded_network_keeps_its_stores...` | 400 kB instead of no download after a preload | **Weaker, and left so.** It is a real cost, [once for each upgraded console](component-statements.md#the-rule). The limit still excludes the 6 MB of files, but not their delta |
| `TcpSharingTest.AConsoleThatJoins...` | The original runs with equal sharing | As strict. The ordered twin allows a stretch of 1.2 instead of 1.25, for both groups |
| `SimulatedDiscoveryTest.ConsolesOfAFullRegion...` | The same, and the default must be 20% faster | Intended, but the default run ignored failed fetches. **Tightened** |
| `AnswerPolicyTest.FullRankOnly...` | The reverse directions have 1 Mbit/s | Another workload with the same limits. Its upper limit is that of a directed butterfly, so the original was wrong, and coding must still reach 0.80 on the new graph. On the symmetric graph, no test shows a gain from coding now |
| `PacerTest.LastingLateness...` | Removed with its mechanism | As strict: `BurstScalerTest.LastingLoad...` has the growth and its end |
| `FrameFetcherTest.LongBatch...` | Availability instead of a read position | Stricter: three positions instead of one |
| `RequestOrderTest.ThinUplinks...` | 30 s instead of 26 s, after an unrelated change had made it fail | **Restored** to 26 s. The test now takes 24.5 s, and 124 simulated timings of its topology take 23.8 to 25.8 s, so a change of timing can still exceed the limit. Querying every router once one is scarce changed none of 24 timings |
| `kernel_tcp_starves_console` | Seed 39 instead of seed 2 | Weaker, and restored. Seed 2 had never failed, and passed 10 more runs with 0.78 to 1.00 shares |
| `drain_tries_tcp_before_probed_routers` | A missed precondition skips it | The same verdict and limit, but about 3 of 10 runs check nothing. Those were setup failures |
| `test_faulty_client.py`, many sessions | 8 sessions instead of 64 under TSan, after failures | **Weaker, and not restored.** The optimized build and ASan have the original. Under TSan, 0.4.0 also fails on one core, but was faster in the one comparison on four, so a regression is not excluded |
| `tests/promises/workload.py` | It adds a source file to its list in one step | As strict: the checks are the same |
| `test_monitoring.py`, `test_testbed_run.py` | A wait for the router's start; a higher priority | The same assertions. No test now exhausts the descriptors during that start |
| The watchdog of the cases | 300 s instead of 115 s, and up to 1,800 s | As strict: it detects hangs, and is no verdict. Workloads and seeds are the same |
| `wine_prefix.py`, `test_mixed_releases.py`, `known_failures.txt` | No retry of the initialization; three releases instead of one; 10 fewer expected failures | Stricter |
| `fair_time_test.cpp`, `path_scheduler_test.cpp`, `wire_test.cpp`, the tests of faces and links | Extracted helpers, new parameters | The same assertions |

## Changes since 177f2fcb

A model read each removed or changed line of an existing test. It had written only the changes that the last row names.

| Test | Change | Verdict |
|---|---|---|
| `LinearizabilityTest.HoldsUnderClockSkew...` | Its liveness check runs `recover-history` if no store is intact | **Weaker, and tightened.** Any history could stop, and only a counter showed it. Now only a history with two origins may, which is the [known cost](explicit-recovery.md#who-must-recover). 800 fresh seeds pass |
| `restart_deletes_content_of_lost_change` | The origins stay `recovering` during their restart | **Weaker, and restored.** Only a voting origin deletes orphaned files, so the case no longer reached its rule. `RecoveryTest.ContentWithoutARecord...` does |
| `restored_schedule_loses_to_lost_record` | The recovery takes 2 s of the 8 s before its release time | The same verdict, but it skipped in 1 of 2 runs under load. It now has 11 s |
| `lost_rollback_delta_keeps_origins_unready` | The origins no longer store the lost records | **Weaker, and restored.** Stores of 0.4.0 can still have them. `RecoveryTest.RollbackDeltaWithout...` has that rule |
| `LostRecordTest`, `ReplicationTest.RecordWithTwoDamagedCopies...`, `RoutingAgentTest`, and the other cases and tests that restore or copy all stores | They run `recover-history`. A router's record returns only through it | Intended by the break, with the same assertions. One test expects a late router's record to stay lost. The stored fixtures are copies, so only `test_rolling_upgrade.py` and `test_mixed_releases.py` upgrade without the command |
| `TcpSharingTest` | Pinned to unbatched input | The same trace as before, but no longer the default. With the default, `AConsoleThatWasAlone...` had a stretch of 1.42 for a limit of 1.25 when the pin was added. **Open:** the pin hides that |
| `FrameFetcherTest.LongBatch...` | The fetcher no longer selects frames | As strict: the same window, and each frame and generation once. `TreeContentTest.ThinUplinksAddUp` has the selection; its limit of 1.3 was set after a first run of 1.204 |
| `DurabilityTest.TransientError...`, `resume_commits_superseded_version`, `BurstScalerTest`, `EmulatedLink`, `StoreTest.FileNames...`, `dropped_gso_batches_starve_router` | A later call or moment for the fault; a new interface; one more fixed file name | As strict. The first fails if its fault misses |
| `test_faulty_client.py`, `RandomExecutor`, `interrupted_earlier_outside_link...`, `known_failures.txt` | 64 sessions under TSan again; time advances; a third directory; 8 fewer expected failures | Stricter |
| `test_waiting_console_and_rollout...`, `test_generated_release_runs...`, `ServiceMessagesTest`, `ServiceOrderTest` | A wait for all declarations; the timeout comes from the generator; a new field; another container | The same limits. The generated run has 66 s instead of 60 s, which only detect a hang |
| `ConsolesOfASlowedPortMove` | The port slows to a tenth instead of a quarter, after the original had failed | Stricter. In 10 simulated seeds, the original now meets both limits in all, and the new workload exceeds the `last_finish_ratio` of 1.25 in 2 |
| `OfferPolicyTest`, `OverloadDetectorTest` | Offers by port rate; a refutation lasts twice as long | Exact values of the new rules. The limit of `ConsolesBehindFullAggregationLinksReturn` is halved |
| `LateReadersJoin...`, `EdgesAgreeOnTheParents...`, `FalseDeclarations...`, `OrdersTrees`, `WaitingConsolesNoticeADeadRouter` | Tighter limits; two more cases must pass | Stricter |
| `second_restore_drops_withdrawal_at_routers`, `test_prefetch_warms_all_routers...` | The setup counts only `imported` rows; an unlisted router that is too small | The same verdict; stricter |

## Changes since 0d483f99

A model that wrote none of the changes read each removed or changed line of an existing test. It did not run them, so the counts of runs are their authors'.

| Test | Change | Verdict |
|---|---|---|
| `ordered_origin_answers_time_out_expedited_miss` | An expected failure again, after 1 to 3 of its 600 timings had failed | **Weaker.** The seed and limits are the same, and [the fault](bugs/transfers/ordered-origin-answers-time-out-expedited-miss.md) is not fixed. CI now accepts any number of violations of any kind in the sweep. It should accept only a few timeouts. **Restored** since: the fault is fixed, and no violation is accepted |
| `test_run_has_router_limits_added_loss...` | After one failure, its disk tier and that assertion moved to `test_run_has_a_disk_tier`, with one router | **Weaker.** The size limit is the same, but the disk tier no longer runs beside added loss and an egress limit. The original test can keep the tier without the assertion. The cause, a console that prefers the other router, is plausible, but 30 runs did not reproduce it |
| `test_package.py` | 900 s instead of 120 s for `scripts/package`, `scripts/demo` and `lintian`, after two timeouts on an overloaded machine | **Weaker in time only.** The assertions are the same, and a hang still fails. But the 120 s also limited the demo's fetch of 5 MB; a separate build before it would restore that. The launchers now also fetch from a mirror |
| `PlacementTest.EqualPortsGiveShards...` | Replaced when [its placement was removed](cluster-runs.md#placement) | Intended, and exact for 4 shards. **Weaker** for 2 and 6 shards, where it no longer checks that a shared link is on its clients' shard |
| `syn_probes_exhaust_connection_limit` | A set of source ports instead of `ct count`, after 6 of 156 runs had failed | Stricter: the limit, outage and timeout are the same, and one refused packet now fails it. A client with a new port for each probe failed 6 of 6 runs |
| `test_runbook`, `test_release_night.py` | They run the new guides, and the first became `test_guides.py` | As strict: every assertion remains. Only the second still upgrades the fleet after a rollback |
| `test_monitoring.py` | It reads `monitoring.md` instead of `deployment.md` | As strict: that page has every metric of the old one |
| `ReferralTest`, `AvailabilityMessageTest`, `RolloutTest`, `test_overflow.py` | More fields and assertions | Stricter |
| `known_failures.txt` of `links` and `records` | Four fixed cases left it, and the new `policed_console_finishes_late` entered it | Stricter: the four cases are unchanged |
| `scripts/test`, `conftest.py`, `ordered_service_test.cpp` | No inherited proxy variables; a new parameter | The same inputs and assertions |
| `HashPairTest`, `SimulatedMirror`, `test_audit_log.py`, `test_mirrors.py`, all new since that commit | A later start of the pairs; 8 connections with the same total rate; a wait for three records instead of one; a wait for a more specific message | The same limits and expected values |

## Seeded tests

Most `SEEDED_TEST`s had no fatal assertion. Now every seed must show:

| Suites | For every seed |
|---|---|
| Endgame | The content is complete within twice the expected time |
| Window, endpoint selection, next fetch | The fetch has not failed, has half of the ideal rate, and respects its limits. A failover takes under 1 s |
| Link behavior | The utilization exceeds 0.5 / 0.9 in each measurement, and neither of two flows falls below a tenth |
| Contention | The slowest face, and CUBIC, keep half of their goal |
| TCP fallback | The fallback occurs, and half of the link is used afterwards |
| Discovery, parent affinity, bottleneck groups | Every fetch succeeds. Where the test measures a stretch, that is below 2 |

With `RANKCAST_SEED_COUNT=20`, the first version of these assertions failed in three tests. None showed a failed fetch or a slowdown by loss, so their bounds now follow the manual:

| Test | Seed | Observation | Bound for every seed |
|---|---|---|---|
| `FallsBackFromAShaperThatPassesWholeBursts` | 3, and 7 | The first TCP probe misses the shaper. The fetch keeps its 1 Mbit/s until the probe after a minute | 300 s instead of 60 s |
| `RecoversFromASlowdownWithMarks/5Mbps` | 6 | 30% of the link in the measured second, and 100% in the next | The next 2 s count |
| `ImpairedUdpTest.FallsBackDuringAFetchAndReturns/3` | 20 | The return to UDP falls into the measurement, and the link is full | The sum of both transports counts |

The ten limits that `157bc0b` relaxed concern speed and fairness, and stay.

## Earlier changes

| Change | Now |
|---|---|
| The promise check excused any write to `root/` of a first installation | Exit 0 after such a write is a violation, unless the rename fell into the write itself |
| It excused exit 3 of every name that is not public | A name under embargo must get its answer on a live path. Only a name that can be absent, whose denial needs a quorum, and `--wait` are excused |
| It accepted exit 3 beside a concurrent reverse change | It prints each as the expected failure `contended_progress`. [The manual](../docs/name-history.md) has that limit |
| The manual allowed a longer wait for a confirmation | The check never changed, and allows 3 s |
| The greedy-client test has no `--deadline` under sanitizers | It stays: the optimized build has the deadline, and `--timeout 20` and the harness's 120 s detect starvation in all builds. Its 64 rounds send 2,560 Interests per session, which exceeds the limit of 1,024 |
| The replacement of `IsLimitedAgainWhenTheHintFalls` allowed 30 periods instead of 5 | That controller is gone. `IsPacedWhileTheLinkIsFull` allows one period |

Seeds 6, 13 and 52 of the profile `releases` had caused or preceded those changes. Each ran once for 45 s with the stricter check, and had no violation.

`few_tcp_fetches_exceed_factor_two_under_loss` failed its setup once, with 14.9% of the emulator's packets late, on a host that withheld 3 to 5% of the CPU minutes later.
Such a run measures nothing, so the case now skips, as others do on a slow host. Its limits are unchanged.

## Missing tests

| Test | Design |
|---|---|
| `FetchPhaseTest`, `PublishPhaseTest` | They cancel, pause and destroy in each phase, through both APIs. Most phases end before the next progress report, so a gate holds the file operations of the worker threads. A publish has no pause and cannot be destroyed during its call: its callback blocks, and its publisher is destroyed right after the call |
| `test_release_night.py` | It runs the manual's commands on caches that are full of the previous version and of idle content. Consoles over UDP and TCP install without a pause, preload, wait for the release, and fetch during the upgrade. It found [one bug](bugs/operations/drain-keeps-slow-consoles.md) |
| `test_revocation_order.py` | `NodeRevocationOrderTest` has no restart. This test runs all 24 orders of a revocation, a key rotation, a reload of the stolen router and a restart of all other nodes on real processes, and a control without the revocation |

`968c958` fails the last two tests. The first version of the runbook test passed on it, because idle content without hits leaves a cache first. With hits, it failed in 4 of 15 runs
of the present code too: consoles that missed the previous version right after the prefetch evicted some of the new one. The manual protects that only until the job ends, so the test
checks the first prefetch without consoles, and repeats it with them. It then passed 15 of 15 runs, 10 of them under ASan or TSan.

The four weaker tests were then changed as the review proposed. The second review, below, checked those changes.

`small_fetch_exceeds_factor_two_in_burst_loss` became an expected failure after that review, and after it had failed in [3 of 24 runs](bugs/transfers/small-fetch-exceeds-factor-two-in-burst-loss.md). That is **weaker**: 2 to 4 slow fetches of 240 no longer fail CI.

## Changes from `6910a610` to `5eb9791a`

A second model that wrote none of the changes read each removed or changed line of an existing test. It did not run the tests.

| Test | Change | Verdict |
|---|---|---|
| `ordered_origin_answers_time_out_expedited_miss` | It is no longer an expected failure | Stricter: all 600 timings must pass |
| `small_fetch_exceeds_factor_two_in_burst_loss` | More than 4 slow fetches fail its setup | Still **weaker** than before it became an expected failure, but bounded |
| `test_run_has_router_limits_added_loss...`, the demo in `test_package.py` | The disk tier is back; the build precedes the demo | As the first review proposed |
| `PlacementTest` | It runs 2, 4 and 6 shards again | Stricter. It had lost the check of the origin's shard, which is back |
| `TIMEOUT_S` of the end-to-end harness | 300 s instead of 120 s | **Weaker in time only.** A hang still fails, and no command's own `--timeout` has changed |
| `test_audit_log.py`, `test_discovery.py`, `test_monitoring.py`, `test_rollout.py`, `test_mirrors.py`, `test_entitlements.py` | They wait for the log line, survey, catalog or disk write that they then read | The same expected values, and some more assertions. A survey may now be repeated until all nodes answer, which excuses a late answer, but not a wrong count |
| `start_blocked_fetch` | An attempt counts only if the relay blocked before the token's expiry | As strict: it narrows the setup, and still fails after three attempts |
| The flipped bit in `test_installation.py`, the start of the shards, `measure_remote_bps` | 10 instead of 40 Mbit/s; 20 instead of 10 s; the clock is read before the counter | The same assertions. The last can lower the measured rate by the duration of one request |
| `check_whole_version` of the promise check | It accepts the rename probe that a killed command leaves, until a fetch succeeds | **Weaker by one file name**, which the manual documents. Two recorded histories test both sides |
| The other changes of the promise check | Exceptions for mirrors, directories, reboots and listings of a prefix | As strict: no earlier profile reaches them |
| `SimulatedMirror`, `RenewalTest`, `RecordingNode`, `LoopbackOrigin` | New parameters with the old values as defaults; an earlier creation of the logger | The same inputs and assertions |
| `test_generated_release_runs_with_zones` | After a timeout under TSan on a loaded machine, it moved to `simulate`. After this review, the optimized build runs it on real processes again | Unchanged in the optimized build. **Weaker under sanitizers**, which only simulate it |
| `test_clients_of_a_lost_region_reach...` | After it took 30.5 s under TSan, sanitizer builds have no limit of 30 s, and a timeout of 240 s instead of 60 s. All builds also simulate the scenario, and limit the bootstrap router's bytes | Stricter in the optimized build. **Weaker in time under sanitizers**: that router needs 160 s for the permitted 16 MB |
| `mirror_exports_delta_of_cancelled_version`, which is new | It skips if `mirror` exits 4 | The review found that a late kill would otherwise fail its setup. The expected result is the same |

## Changes since `fe78e7ec`

Independent model testers, who wrote none of the changes, compared each with its earlier form, mostly by reading. Tests whose calls only follow a new signature are omitted.

| Test | Change | Verdict |
|---|---|---|
| `expired_token_decrypts_later_version` | Its token is of the previous day, and it requires exit 8 | **Weaker.** The original still fails, and stays as the expected failure `token_expired_today_decrypts_later_version` |
| `release_waits_for_scan_of_installation`, `RepairIgnoresTheCheckBeforeARelease` | They require the skipped reads only with `--trust-unchanged` | **Narrower by design**: the default broke P1 |
| `restored_origins_block_staged_console` | It deletes the router's `.heads` file, because its setup relied on a lost report | The same checks, with a narrower trigger. It passes on both versions |
| `killed_commit_loses_staged_overridden_file` | It kills at another rename, because the original one no longer happens | As strict: it fails on 0.5.0 |
| `title_token_decrypts_other_title` | Rewritten for the mirror's new format | Stricter |
| `ComponentModelTest` | Rewritten with more states | Broader. It first accepted any failed commit after an edit, and any displacement after a copied backup; both were tightened. **Two gaps remain**: a copy of the output hides the loss of a player's file in its commit, and a path stays exempt after another component has repaired it |
| `ReferralTest.LossOfANeighbor...` | It follows the validator's ID | At first **weaker**, because it required the regression of mixed networks. It was rewritten with that fix |
| `tests/promises/checker.py` | It permits `.rankcast-channels` after two publishes or unpublishes of a name | **Looser than the code needs**, which writes that directory only from a name's third record |
| `UninstallOfAMergedRecord...` | It hides the expansion's record during one fetch | The same assertions, but **narrower**: no merged record that can be identified |
| `ConsolesOfAFullRegionUseTheBootstrapRoutersOnlyAfterAnOffer` | Routers with equal service now make offers, so it turns them off by an option | The same limits |
| `ServiceOrderTest` | The fixture's consoles have shown their rates | The same assertions, but they skip the new checks |
| `OrdersOnAHostThatStalls` | Unchanged | About 65% of its seeds pass, where 95% did |
| `overtaken_past_release_reports_success`, `test_release_is_refused_while_a_base_is_under_embargo` | The past time is an hour ago | As strict |
| `SimilarPathOfAnotherProductIsInspectedOnce`, `AppliesTheNoProxyListToMirrors`, the version nodes in `test_package.py` | An upper bound; a replacement for a deleted function; one more node | As strict |

`MessageCongestionTest` is new, and the limit of its link `LongerRoute` was set after its first run.
