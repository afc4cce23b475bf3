# CI in parallel

**Problem.** `.ci/run` took 45 minutes on 32 cores, and two of four runs failed. Five steps ran in sequence with 8 pytest workers, and an
end-to-end test uses only 0.2 to 0.3 cores. No script ran 26 of the 28 `transfers` cases.

## Where the CPU time goes

Measured on real processes, once each, on a 32-core AMD EPYC virtual machine that other work loaded to over 100 runnable threads.

| Work, with a cold compiler cache | Build, CPU minutes | Tests, CPU minutes |
|---|---|---|
| Optimized | 34, with a quarter of the files cached | 19 unit, 14 end-to-end, 20 cases |
| ASan and UBSan | 49 | 137 unit (extrapolated from every fourth test), 44 end-to-end |
| TSan | 25 | 81 end-to-end |
| ARM64, Windows | 15, and 12 with its libraries | 2 |
| Compatibility | 19 for the four releases | 20 with the build on newer libraries |
| Fuzzers | 25 | 3 |
| Real-time cases, timing sweeps | | 12, 14 |

The lint and TSan's unit tests are not in the table. A case's killed processes are not counted.

Waiting no longer matters once the steps overlap: the limit is this sum divided by the cores.

## Result

One whole run took 26 minutes instead of 45, with the real-time cases, the sweeps and one more release added. Other work shared the machine, and the
compiler cache was partly warm. Four end-to-end tests failed under the sanitizers; see below. **The goal of 20 minutes with a cold cache is not met**, and five
consecutive passes were not run. `scripts/test` alone took 9 minutes on 8 shared cores with a warm cache.

| Step | Wall, s | CPU, s |
|---|---|---|
| `asan` | 1,561 | 12,799 |
| `tsan` | 1,566 | 11,439 |
| `test` | 653 | 3,839 |
| `lint` | 659 | 3,283 |
| `fuzz` | 422 | 1,062 |
| `compatibility` | 597 | 914 |
| `sweeps` | 190 | 839 |
| `linux-arm64`, `windows-x86_64` | 730, 758 | 703, 532 |
| `real-time` | 590 | 612 |

The sum of 600 CPU minutes is 19 minutes of 32 cores, and five hours of 2. What stands in the way:

- The sanitizers are two thirds of it. Most is simulations under ASan, and the end-to-end tests under TSan.
- Niceness 19 starves long jobs. A unity file of the ASan programs waited for minutes, and one discovery simulation under TSan took 772 s. The hang timeout of
  unit tests is therefore 2,400 s instead of 900. Starting those jobs first, at a higher priority, is untried.

## Design

| Choice | Reason |
|---|---|
| A network namespace per test, entered by the pytest worker itself with `unshare(2)` | No test changes, and concurrent suites cannot share a port. A wrapper process per test would repeat pytest's start |
| Longest first, from `durations.txt` | Five tests take over 60 s, and pytest's order put some of them last |
| Niceness 0 for tests that wait for timers, and 19 for compilers, the lint and tests in virtual time | The kernel then is the scheduler, and no job server is needed |
| A private ext4 volume in memory for each step | No test waits for another step's writes. tmpfs would not have the semantics that the stores and installations depend on |
| Each step has a fraction of the jobs | That bounds the memory |
| 8 reserved cores for the real-time cases, 4 at a time | They need 1,000 s in sequence, but most use less than one core. Five run alone. Afterwards the running steps get those cores |
| Lint and fuzzers last, on all cores | They have no deadline, so they fill the reserved cores and the tails of the other steps |
| No overlap below 16 cores | Three suites on 2 cores would exceed their timeouts |
| Earlier releases cached by commit | Each takes 3 to 7 CPU minutes, and never changes |
| One Wine prefix, copied for each test | Wine's server creates the sockets, so it must be in the test's namespace. A copy takes 0.9 s and 8 MB, an initialization 6 s and 695 MB. The initialization is no longer repeated after a failure |

## Options that gained too little

| Option | Result |
|---|---|
| A faster linker | Linking is 4% of the ASan build |
| Unity build or precompiled headers for the optimized build | It is the only build that detects a missing include |
| ASan at `-O2` instead of `-O1` | One simulation took 36.6 s instead of 38.0, and its build about 40% longer |
| Shorter allocation stack traces in ASan | Recording them is 7 to 12% of a simulation, and reports would be harder to read |

## Tests that failed only sometimes

Each appeared in one of three overlapped runs on the loaded machine, or in repetitions of the real-time cases.

| Test | Cause | Change |
|---|---|---|
| `test_killed_commit_is_recovered_without_the_network` | The fetch could not even be killed for 120 s, while tasks waited for the disk 65% of the time. It calls `syncfs()`, which waits for every writer of the volume | The private volumes |
| `test_published_content_survives_power_loss_at_the_acknowledgement`, `test_shards_merge_into_one_report` | A publish or a setup missed its fixed time in the same minutes, probably in `fsync()` | The same |
| Two shard tests of `test_testbed_run.py` under TSan | Their fetches ran at a fraction of the link rate while two end-to-end suites overloaded the cores. A stalled emulator adds delay, which congestion control takes for a queue | One end-to-end suite at a time, and niceness -10 for testbed runs |
| `test_faulty_client_is_isolated` with 64 sessions, under TSan, and once under ASan at a load of 440 | The sanitizer slows the router but not the faulty client, which then saturates both workers. Under TSan the other fetch took 15 s with 0.4.0 and 27 s with 0.5.0 (one run each, on 4 cores), and 0.5.0 failed 4 of 4 runs on 2 cores. [It was not slower](pit-overload.md#a-client-that-never-acknowledges), but both could starve | The router is fixed, and the test is unchanged |
| `test_admin_endpoint_waits_for_a_free_descriptor` under UBSan | The test removed the free descriptors before a worker had started. UBSan's first check of a dynamic type opens a pipe, and reports an invalid object if that fails | The test waits for the workers |
| `test_promises_hold_under_random_faults` | A race in the workload: a client saw a name whose list of sources was still empty | The list is stored with its first element |
| `CancellationWhileTheAliasesArePublishedRemovesThem` | It depends on a window of 1 s, and ran at niceness 19 | Unit tests in real time run at niceness 0 |
| Two `large_log` cases | They need 50 s of CPU in sequence. Beside work at niceness 10 they reached the hang timeout of 115 s | Niceness 19 for that work, and a hang timeout of 300 s. No verdict depends on it |
| `drain_tries_tcp_before_probed_routers`, setup failure in 3 of 10 runs | If a preload ends during a randomly timed probe, the waiting console keeps that second face | The case reports a missed trigger. The console is unchanged |
| `small_fetch_exceeds_factor_two_in_burst_loss`, `referrals_starve_consoles_behind_saturated_parent` | They fail on overloaded cores, also with 0.4.0: in 2 of 3 and 4 of 6 runs | They run alone |

## A search for rare failures

Four whole runs in a row had each failed in another test. We read the end-to-end tests for races, without the fault cases, and then repeated the suites for an hour at a load of 60 to 320 on 32 cores.

| Suite | Runs | Failures |
|---|---|---|
| End-to-end tests and cases, optimized | 3 | 0 |
| Real-time cases, on cores with a higher priority | 6 | 0 |
| Compatibility, cross builds, and each fuzzer for 40 s | 1 | 0 |
| Unit tests in real time, under TSan | 9 | 1 |
| End-to-end tests under TSan | 3 | 4, in 3 tests |

| Test | Cause | Change |
|---|---|---|
| `test_each_query_of_the_dashboard_has_a_result`, in an earlier run | Prometheus logs its address on another thread, there 16 ms after it was ready | The test waits for the address |
| `PublishPhaseTest`, stage `Scanning` | [A wrong label](bugs/libraries/scan-reported-as-reading-the-base.md) in the product | Fixed |
| `test_generated_release_runs_with_zones`, twice; the lost-region test | 30 daemons under TSan lagged by 2 s; 30.5 s for a limit of 30 | Sanitizer builds check those times in a simulation, which is [weaker](test-strictness.md) |
| `test_no_console_leaves_a_region_with_room`, at a load of 320 | The home router stalled for over 1 s, and the other one sent the console 1,712 bytes, probably for a probe | None; it can fail again on such a machine |

The next whole run passed, and the one after it failed in `ctest` itself. Each call of `scripts/build` configured `build` again, which rewrites the files that list the tests, while another step's `ctest` read them.
A configuration with unchanged options is now skipped.

Reading found a dozen more races, none of which had failed. We did not add retries, because the same kind of failure had once shown a leak of restricted content.

## Surprises

- The kernel's autogroups rank `nice` and `SCHED_IDLE` only among the processes of one session. An idle-priority build in another terminal takes an equal share.
- A background job of a script ignores SIGINT, and its children inherit that. `.ci/run` restores the default, because tests send that signal.
- The new upgrade test showed that a console of 0.4.0 downloads one generation (211 slices) beside a delta that 0.2.0 has preloaded in a network of 0.2.0.
  The result is correct, and preloads of 0.3.0 and 0.4.0 install without a download. The cause is not known.
