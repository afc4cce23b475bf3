# Independent check of the promises

The simulator's checkers share code and assumptions with the product. `tests/promises` was therefore written from the
requirements and the manual alone, by a model that wrote none of the protocol code. It sees only commands, exit codes,
messages and files. All figures are measured on real processes on loopback, on 32 shared cores with a load average of
26 to 121.

    /usr/bin/python3 -m tests.promises --seed 1 --duration 45 --concurrent-faults 6

## Method

A seed selects 2 to 4 origins, 2 parents, 3 edge routers, cyclic links, 1 to 4 workers, caches of 1 to 256 MiB, disk
tiers, and 0 to 10% loss per link. Six clients and two publishers run while daemons are killed, terminated and paused;
disks are wiped, rolled back and damaged; and links are partitioned (also one way), flap, rebind, mutate and replay
datagrams, and forge slices with valid checksums. About a third of the commands are scheduled for a signal. The faults
then stop, and finally each origin serves alone through empty caches.

| Promise | Check |
|---|---|
| P1: a completed fetch has the published bytes. An untrusted key never succeeds | `integrity`, `explicit_error` |
| P2: success means two distinct stores with the bytes. One store never gives fetchable content | `two_copies`, `integrity` |
| P2, P3: with a live path to one holder, a fault only delays a fetch | `progress` (3 s without a generation) |
| P4: the output appears atomically or not at all, and a failure keeps an existing output | `atomic_output` |
| P4: a failure has a documented exit code and a message, and respects `--timeout` and `--deadline` | `explicit_error`, `time_limits` |
| A published name is never "not found". An unpublished one is, after recovery | `not_found`, `unpublish` |
| The same command reuses every correct staged generation, and keeps an output only if it is the content | `resume` |
| Two contents of a name are never both confirmed. Each content stays fetchable by its ID | `immutability`, `integrity` |
| A publish or unpublish succeeds while a majority of the origins is reachable | `publish_progress` |
| An origin with an empty, old or damaged disk catches up | `replication` |
| Publishes, unpublishes, fetches, `info` and `list` are linearizable. A failed command has no effect unless it says so. A fetch notices a withdrawal within 3 s | `linearizability` |
| `info` and `list` give a confirmed answer while a majority is reachable | `query_progress` |
| Origins and routers erase withdrawn content from their disks | `erasure` |
| A daemon never exits by itself, and exits 0 on SIGTERM | `daemon_exit` |

Not covered: power loss (SIGKILL keeps the page cache), forged slices between routers, and the 1 s
recovery target. The recorder sees whole generations, so its stalls include their transfer time.

## Results

189 runs of 30 to 200 s, on builds from `c0b3c29` to `0003589`, had 82,737 commands and 21,073 faults. Four runs used
ASan with UBSan (stall limit 8 s) and three TSan (15 s). No run had a wrong, partial or lost file, or a crash. The median
of each run's longest stall was 0.93 s.

Seeds 513, 514, 516 and 520 failed `progress`, with six stalls of 3.1 to 3.8 s; those fetches completed. All six began
within the same 41 s, and one fetch took 3.4 s to create its staging file, which suggests an overloaded machine. The same
seeds on that build and the previous one gave 0.9 to 1.6 s. The cause is not proven, and the limit is unchanged. A
violation now also reports the recorder's own scheduling delay. A sweep of 20 seeds with a stricter limit of 1.4 s found
three stalls of 1.5 to 1.7 s, all with `--rate-limit 10Mbit/s`.

Directed tests found the faults that the random ones did not:

| Fault | Evidence | Outcome |
|---|---|---|
| P1: the staging files of a stalled fetch are removed and a second fetch starts. The first renames the second's partial file | Exit code 0 with a wrong output | Fixed in `dc1b2f8` |
| Open Interests were limited per session only | 1,000 sessions grew a router with an 8 MiB cache by 164 MiB | 46 MiB after `e82cefb` |
| Clients that request and do not receive pin the cache, and starve other clients' misses | A cold 10 MB fetch takes 0.1 s alone, 13 to 15 s beside one such session, and times out beside 64 | Fixed in `710c492`, "Stop slow readers from starving cache misses". `tests/e2e/test_faulty_client.py` tests it |

Before its first commit, that test's warm-up for 64 sessions went from 256 rounds to 64, because the Python client
needed over 120 s for 256, and its cases began to share their origins.

P4 through three `rankcast-testbed link` hops (60 ms in total, 50 Mbit/s, cold caches), with 10% loss in each direction
of each hop. The ratios are to the median loss-free time:

| Size | Runs | Independent loss: median, worst | Bursts of 8: median, worst |
|---|---|---|---|
| 1 KB | 20 | 1.02, 1.36 | 1.03, 2.00 |
| 100 KB | 20 | 1.63, 2.09 (1 run above 2) | 1.40, 2.78 (5 runs above 2) |
| 1 MB | 20 | 1.40, 1.64 | 1.43, 1.92 |
| 10 MB | 8 | 1.16, 1.44 | 1.26, 1.46 |
| 50 MB | 3 | 1.07, 1.09 | 1.05, 1.08 |

## Repeated check

On `0cabb32`, seeds 2001 to 2032, 513, 514, 516 and 520 each ran once with the command above, at a load average of 4 to
23. The 36 runs had 14,771 commands, 3,869 faults and no violation. Each run's longest stall had a median of 0.66 s
and a maximum of 2.12 s. The four seeds that once failed gave at most 0.91 s. The load was lower than before, so
the cause of their stalls remains unproven.

On `05d852f`, after the last changes to fairness and quarantine, 12 further seeds from 3001 had no violation.

## Check after kept outputs, repeat series and direct disk reads

`fetch` now keeps an output that is already the content. That made no check vacuous, because each fetch sequence has a
new directory, but no sequence started from an output of the right size. Now 15% start from a copy with one flipped bit,
and 15% fetch again into their result. Each seed ran once.

| Commit | Seeds | Commands | Faults | Longest stall per run: median, maximum | Violations |
|---|---|---|---|---|---|
| `ec8ccc5` | 4001 to 4032 | 14,789 | 3,619 | 0.72 s, 1.45 s | 0 |
| `ec8ccc5`, ASan with UBSan, stall limit 8 s | 4101 to 4106 | 2,571 | 644 | 0.52 s, 0.97 s | 0 |
| `412971f` | 4201 to 4208 | 2,659 | 820 | 0.61 s, 1.59 s | 0 |

463 fetches kept a correct output, and 478 replaced a damaged copy. Reading the changes suggested two defects, which
directed tests confirmed. `412971f` fixes both, and the same tests then passed:

| Defect | Evidence |
|---|---|
| The handshake's uplink estimate delayed replies without a limit, for the whole session | The first 4 packets of a peer left a queue 100 or 200 ms apart. 8 to 12 s later, on a loss-free idle link, it was silent in 2 to 6 of 200 status samples in 4 of 4 runs; never on `1af9ab3` |
| P1: a writer changed a correct output while it was hashed, and restored its modification time | Exit code 0 with a wrong output; now exit code 6 |

Directed tests that found nothing:
- Existing outputs: boundary sizes from 0, flipped bits, symbolic links, read-only and unreadable files, an untrusted
  key; a write, replacement, append, truncation or removal during hashing; 60 races of three fetches; 200 kills around
  the rename.
- The disk tier on ext4 and tmpfs: short last generations, a kill and restart, a truncated and a damaged data file.

`FileOutputTest.SurvivesPowerLossAtEveryOperation` is as strict as before. Its seeds, faults and limits are the same,
and in the 36 of 160 cases with a correct output it expects no request instead of all. It fails with each of five
planted bugs: no sync before the rename, a wrong output kept, a correct one not kept, staging files left, and no resume.

On `8edccfe`, which includes the refetch fix `38a78e9`, seeds 5001 to 5012 each ran once. The 12 runs had 5,671 commands,
1,262 faults and no violation. The longest stall was 1.26 s.

On `084c6f8`, seeds 6001 to 6010 each ran once, with 4,643 commands and 1,127 faults: nine passed (longest stall 1.30 s), and seed 6001 failed `progress` twice (30.01 s, exit code 3), because the only live origin had intact data but a flipped bit in its `.hashes` file, which it tried to repair only from other origins; the checker counts an origin as recovered from its `.data` files alone.

Once origins rebuilt hash pages ([local-repair.md](local-repair.md)), the unchanged seed 6001 passed: 412 commands, 116 faults, longest stall 1.01 s.

## Check of the name history

    unshare --mount /usr/bin/python3 -m tests.promises --profile names --full-disks --seed 7001 --duration 45 --concurrent-faults 2

The `names` profile leaves the seeds of the first profile unchanged. It has 2 to 5 origins, which every third seed connects only
through routers. Four publishers and five clients, with clocks up to a day off, contend for three names. Any origin can be
wiped, restored (also as `rsync` does it), filled or lose records. One key leaves `trust`, and the network key rotates in random
order. A last phase withdraws a name during a fetch, and resumes a killed fetch after a republish.

A fetch does not say whether its record was confirmed. It must therefore be current only if a read quorum was reachable from 3 s
before its start. At first the check required a majority, which held for 68 of 128 fetches in one run with 3 concurrent faults,
but for 1 of 108 in one with 8. Few faults test more here: only runs with 2 found the defect in `info` below.

Changes to existing checks:
- `publish_progress` requires a majority instead of two origins, because the promise changed. It now also covers unpublishes and
  competing publishes. Seeds 7016 and 7018 then failed on a documented case, exit code 3 beside a concurrent reverse change, which
  the check now allows.
- `immutability` no longer allows two contents on disjoint or damaged stores.
- For a name that is published again after an unpublish, which the first profile never does, `linearizability` replaces
  `immutability` and `unpublish`, and a concurrent unpublish excuses a missing copy.

36 runs on builds from `d10c7d0` to `c063b47` had 29,569 commands and 3,716 recorded faults and catch-ups, and no violation of
`linearizability`, `integrity` or `erasure`. These seeds failed:

| Seeds | Check | Cause |
|---|---|---|
| 6001 (one of four builds), 6003, 6004 | `progress`: transfer stalls of 3.2 to 4.1 s | Probably CPU starvation; the load average reached 85 to 119. At such a load a relay waited 3 of 4.3 s in the run queue, and release 0.1.0 stalled as long as the new build (1.9 s; at most 0.3 s at a load of 19). All three passed on `491ade1` at a load of 22 to 37 |
| 6003 | `progress`: a complete fetch waited 3.0 s for confirmation | Two of three origins were down and a path was silent for 1 s. The manual now allows up to 6 s; the check still allows 3 s |
| 7001, 7002 | `progress` | The new profile counted its own SIGKILL as a failure |
| 7004, 7006 | `publish_progress` | Racing publishes exited 3; see below |
| 7005, 7006 | `explicit_error` | Six stopped commands got SIGHUP when the shell that had started the run exited. Run it in the foreground |
| 7016, 7019 | `query_progress` | The defect in `info`; see below |

Directed experiments, with 2 to 5 origins in a mesh, in a chain, behind a router or linked only by the publisher, and with and
without `--origin-count`, found more than the seeds did:

| Defect | Outcome |
|---|---|
| A restore that leaves unchanged files alone, as `rsync` does, went unnoticed, and a second publish replaced an acknowledged one | Fixed |
| A replaced origin that was started again voted, with the same result | Fixed |
| With one stale and one healthy router, 12 of 12 fetches returned content that a key unknown to the client had withdrawn | Fixed |
| 21 of 60 concurrent unpublishes, or publishes of the same bytes, exited 3 without a fault | Fixed |
| `list` exited 3 on origins that only the publisher links | Fixed; it warns |
| Without a fault, 236 of 1,316 runs of `info` gave an unconfirmed answer while the name kept changing | Fixed |
| If both files of one record are deleted, the store votes as intact, and a second publish can replace an acknowledged one | Fixed |
| After a publisher is killed during its vote and both holders are replaced in turn, the next publish commits the old content with no copy | Open on `012db1a`; since [fixed](abandoned-votes.md) |

Experiments that found nothing: adding, replacing, retiring and recovering origins; rolling wipes; full disks; network key
rotation; alternate and backup paths behind a stale router; a backbone with a 1.2 s round trip; signing again during a fetch; and
stores of release 0.1.0 with lagging origins, a conflict, a rolling upgrade or a new network key.

On `012db1a`, 78 of 79 directed experiments passed; the other is the open defect above. Seeds 6001, 6003, 7004, 7006, 7016, 7018 and 7019
passed, with a longest stall of 2.08 s. Seed 6004 failed `explicit_error` once, because a stopped publish died of SIGHUP. As with seeds 7005 and 7006,
the run was in the background of a shell; the sender of the signal was not identified.

## Check of updates, channels and embargoes

    /usr/bin/python3 -m tests.promises --profile releases --seed 1 --duration 45 --concurrent-faults 3

The first two profiles publish only plain files. In `releases`, two studios publish random directories with `--base`, release them at once or by schedule, add hotfixes,
replace builds under embargo, roll back and unpublish. Six consoles keep one installation each, and fetch, preload, stage, commit, discard, verify and list. A third of their
commands are scheduled for a signal, and `recover` follows each failure. During half of them, another program writes saves, replaces or removes listed files, and damages staged or preloaded ones.
A model that wrote none of the product wrote the profile from the manual; it later wrote the fixes below.

| Promise | Check |
|---|---|
| Exit 0 of a fetch or commit means the version's bytes, types and modes, and no obsolete file, by any delta, chain, rollback or preload | `installation` |
| Any other exit leaves the old or a whole version after an offline recovery. No other command changes the output | `whole_version` |
| A player's file stays in the output, or is displaced | `user_files` |
| `verify` passes only on the version, and always after an undisturbed fetch | `verification`, `explicit_error` |
| Before its release, no console has a readable byte or file name of a version, or lists it. What only a cancelled build has stays secret | `embargo` |
| A channel never goes back on a console, a confirmed fetch sees the last acknowledged change, and a switch happens at its release | `channel` |
| A live channel has no gap. Exit 6 needs another program's change | `explicit_error` |
| A timeout needs a fault. Each origin alone serves each public version, whichever bases are unpublished | `progress`, `explicit_error` |

| Build | Profile and seeds | Commands | Faults | Violations |
|---|---|---|---|---|
| `cce8dda` | `transfers`, 8001 to 8010 | 3,893 | 1,085 | 0; longest stall 2.91 s at a load average of about 60 |
| `cce8dda` | `names`, 8101 to 8110 | 12,118 | 568 | 0 |
| `cce8dda` | `releases` without hotfixes, 1 to 16 | 13,818 | 1,150 | 2 |
| With the fixes | `releases`, 6, 13 and 21 to 38 | 19,760 | 788 | 0 |
| With the fixes | The same without links and modes, on exFAT, NTFS and bindfs, 41 to 45 | 4,110 | 123 | 0 |
| With the fixes | `releases`, 51 to 80 | 32,580 | 1,247 | 1 |

Seed 13 found the defect in `verify` below. In seed 6, a fetch of a name under embargo exited 3 instead of 5 while all of its paths kept failing. The manual promises progress only
for public names, so `progress` now exempts others, as it does in the first profile.

In seed 52, a fetch exited 0 after the other program had written to `root/`, in which a first installation is assembled. With delayed renames, such a write gives exit 6 before the
last check, and exit 0 in the log's sync after it. The record does not show when that run's write occurred. No order of the steps excludes a write after the last check, so the manual now states that limit. The recorder treats `root/` as the output.

About 45 directed experiments found no wrong byte, lost file or early release either. They did find large downloads. Each version has 6 MB, of which every 20,000th byte changes; one run each:

| Defect | Before | After the fix |
|---|---|---|
| An output kept one index, so the fetch of an expansion hid the game's version: the next preload under embargo; a rollback | 6.1 MB; 6.1 MB | 3 kB; 256 kB |
| A preload under embargo after a hotfix; the same with a direct delta from the hotfix | 6.1 MB; 6.1 MB | 261 kB and 286 kB at the release; 6 and 8 kB |
| After the unpublish of the newest version's base: the update from the version before; the rollback | 5.1 MB; 6.1 MB | 8 kB; 256 kB. The unpublish takes 2.2 instead of 0.7 s |
| The space that a preload under embargo requires for a change of one byte in 20 MB | 73 kB | 21.0 MB |
| An update between siblings with a dead path and one of 2 origins; one of 3 or 4 | 6.3 s; 8.6 s | 0.2 s; 2.6 s, of which the wait for a confirmation is 2 s |
| `channel set` of a hotfix cancels a scheduled switch | No message | A warning |
| `verify` of a channel that moves, and whose old target is withdrawn during the hashing | Exit 4 | It verifies the new target |

[An earlier decision](rollbacks-and-chains.md) rejected deltas in `unpublish`, because a cleanup of old names would compress for hours. They are now limited to successors without a public
successor. The first guess about the slow update was that one origin suffices to cause it; without a dead path it took at most 2.2 s.

These limits remain, and the manual states them:
- A copied directory without its state downloads frames for a preload under embargo, and for a rollback if it is also modified: 6.1 MB. Its forward update takes 272 kB, and any fetch restores the state.
- An output has one preload and one staged version, also with several products.
- A scheduled switch is lost once the disks of all origins that stored it are replaced.

### Repeated check

Each seed ran once, for 45 s. The load average was 30 to 45 during the first four rows.

| Build | Profile and seeds | Commands | Faults | Violations |
|---|---|---|---|---|
| `536d2fd` | `transfers`, 8201 to 8206 | 1,656 | 613 | 0; longest stall 2.28 s |
| `536d2fd` | `names`, 8301 to 8306 | 5,065 | 290 | 0 |
| `536d2fd` | `releases`, 101 to 104 and 106 to 109 | 5,977 | 438 | 0 |
| `536d2fd` | `releases` on exFAT, NTFS and bindfs, 141 to 143 | 1,714 | 73 | 0 |
| `4afeda4` | `transfers` 8401 and 8402, `names` 8501, `releases` 201 to 203 | 3,759 | 436 | 0; longest stall 1.78 s |

`releases` does not cover power loss, single files, several products in one output, or the size of a download. Only directed tests do.

### Review of changed tests

| Change | Verdict |
|---|---|
| `2459a66`: the time limit ignores origins that replicate | Weaker: a backlog of any content at any later time excused an origin, by the product's own metric. `ef75547` reads the disks for the one object, and is as strict as the promise |
| `45fde7c`: the planted write follows the last check | As strict |
| `4519b2f`, `03f8768`: random updates fetch by channel | Weaker only where the versions share no program. That follows the documented change of product identity |
| `5bb9339`: the simulated disk counts links | As strict; a real file system reports the same |
| `09c893d`: exit 7 of a recovery needs a destroyed file of each version | Stricter |
| `157bc0b`: `SEEDED_TEST` | Weaker: ten limits or durations were relaxed, and a test without a fatal assertion accepts a collapse in a minority of seeds |
| `4a13345`: the replacement of `IsLimitedAgainWhenTheHintFalls` | Weaker: for the same input it allows 30 periods instead of 5 |
| `00b810e`: the search for a planted bug starts at seed 69 | As strict; it tries the same seeds |
| `a8873b0`: repeated quarantine reports, and 45% instead of 26% of corruption | As strict; new cases cover 23% and 30% |

## Components, tokens, mirrors and restores

A model that wrote none of the product compared the manual with what the four profiles check.

| Promise of the manual | Before | Now |
|---|---|---|
| A console at a full port waits only for others, does not time out, and takes at most twice its time under equal sharing | `crowd`: `progress`, `wait`, `fair_time` | The same. The summary has the fraction of the consoles that arrived at a full port |
| An update replaces only its own component, and `uninstall` removes only that. A killed one recovers to the old or the new set | One component | `components`: `components` |
| The highest priority supplies a common file, in any order of the fetches. An overridden file returns, and no other file remains | No | `components`: `overrides`, `user_files` |
| Without a valid token, nobody fetches, resolves or lists a restricted name, or learns whether it exists. A valid one is never refused | No | `access`: `entitlement`, `explicit_error` |
| A mirror cannot alter or truncate content, or override a router that reaches the origins | No | `access`: `integrity`, `atomic_output`, `linearizability` |
| A mirror supplies what it has exported during any outage of the routers, and nothing that was withdrawn before its last export | No | `access`: `mirror_progress`, `mirror_withdrawal` |
| A mirror has no restricted name or byte | No | `access`: `mirror_secrecy` |
| Restored origins refuse changes until `recover-history`, which can be killed and repeated. It imports a lost unpublish, withdraws a lost publish, and keeps all else | No | `restore`: `explicit_recovery`, `linearizability` |
| Confirmed copies and completed outputs survive a power loss | No | [Separate machines](promise-check-machines.md): `durable_copies`, `durable_outputs` |

Each new check has a recorded history with a planted violation in `tests/e2e/test_promise_profiles.py` or `test_promise_machines.py`. CI runs only those for the new profiles, because a run on real processes takes a minute and depends on the machine's load.

Still not covered: the order itself (only its bound on each console), overflow to other regions, TCP and proxies, `--adopt`, staged and preloaded components, the renewal of a token, `--max-wait`,
channels on a mirror, and channels and embargoes across a restore. Directed tests cover those.

Each seed ran once for 45 s on `787e7854`, on 3 cores of a machine with a load average of 60 to 200.

| Profile and seeds | Commands | Faults | Violations |
|---|---|---|---|
| `transfers`, 9101 and 9102 | 578 | 204 | 0 |
| `names`, 9201 and 9202 | 1,592 | 106 | 0, and one expected failure of `contended_progress` |
| `releases`, 9301 and 9302 | 1,814 | 120 | 0 |
| `crowd`, 9001 and 9002 | 247 | 123 | 0 |
| `components`, 9501 and 9502 | 1,358 | 115 | 0 |
| `access`, 9401 to 9404 | 2,508 | 274 | 3 |
| `restore`, 9601 to 9603 | 1,977 | 175 | 0 |

- In seeds 9403 and 9404, `mirror` exited 4, because a name was withdrawn between its listing and its copy. The manual says that a content that cannot be copied fails the command, so the new check was wrong. It now accepts that code beside a concurrent unpublish only.
  Its first version also rejected the file `.rankcast-channels`, in which a fetch with a mirror saves its record.
- In seed 9404, a fetch had all data after 0.6 s, and committed 3.2 s later without a confirmation: one of two origins was down, the other had just restarted, and one of its two routers was killed meanwhile. The manual states that wait. The limit of 3 s is unchanged.

Later builds, on the same cores:

| Build | Profile and seeds | Commands | Faults | Violations |
|---|---|---|---|---|
| About `0106396b` | `components` 9503, `access` 9405 and 9406, `crowd` 9003 | 2,131 | 258 | 1 |
| The same, but each start of a router or a fetch used release 0.4.0 with a probability of a half | `transfers` 9701 and 9703, `crowd` 9702 | 972 | 291 | 0 |
| `e165f7ee` | `releases` 9303, `transfers` 9103 | 1,381 | 149 | 0 |

In the two crowds, 90 and 83% of the consoles arrived at a full port. In seed 9503, an `uninstall` was killed between the two renames that probe the file system. It left the empty file `.rankcast-staging-renamed-probe` in the output,
which `recover` kept and the next fetch removed. The manual describes such temporary entries, so the check was wrong, and `whole_version` of the `releases` profile had the same error. Both now accept that one name
from a killed command until the next successful fetch.

`test_rolling_upgrade.py` passed 3 of 3 runs in the same period. It upgrades the nodes of release 0.4.0 in turn, under consoles of both releases at full ports.
`rankcast-testbed check` (simulated) passed 360 fresh seeds from 51000000 and 51001000 on `787e7854`, and 500 from 51002000 on `54cc691f`. A seed takes 1.4 s of CPU.

### After the last fix

Each seed ran once for 45 s on `5eb9791a`, at nice 19 on 4 cores that it shared with the simulations below and with full test runs.

| Profile and seed | Commands | Faults | Load average at its end | Longest stall | Violations |
|---|---|---|---|---|---|
| `releases` 9801 | 734 | 74 | 85 | 0.12 s | 0 |
| `components` 9802 | 463 | 52 | 50 | 0.68 s | 0 |
| `restore` 9803 | 589 | 63 | 42 | 1.99 s | 0 |
| `access` 9804 | 346 | 44 | 37 | 1.76 s | 0 |
| `crowd` 9805; 88% arrived at a full port | 131 | 51 | 35 | 0.77 s | 0 |
| `names` 9806 | 929 | 48 | 33 | 1.44 s | 0 |
| `transfers` 9807 | 548 | 113 | 147 | 7.82 s | **23**, of `progress` |

The 23 stalls lasted 3.0 to 7.8 s, and each fetch completed with the correct bytes. All were in the last phase, in which each origin serves alone, and a new test run with its builds had just started on the machine.
The recorder, which polls every 3 ms, was itself delayed by 0.07 to 0.73 s in each of them. CPU starvation is the likely cause, but it is not proven. The same phase passed in the six other runs. To test that guess, the seed ran once more on the idle machine, with 1,159 commands, a longest stall of 1.98 s and no violation.

`rankcast-testbed check` (simulated) passed all 2,000 fresh seeds from 52000000 on the same build, and 400 from 51003000 shortly before, on `031b80a9`.

### Measurements that the manual no longer has

- Ten updates of 6,000 files lost power on virtual machines, before, during and after their commits. Each left the old version, the new one or the marker, and the same command completed it.
- On three virtual machines, both origins lost power within 0.5 s of the acknowledgement of 5 publishes. All 10 fetches from a single origin were identical to their source. With fsync disabled, both origins lost the content.
- Beside 64 greedy sessions and with an 8 MiB cache, a 10 MB fetch took up to 8 s instead of 0.1 s.
- In three simulated crowds of 48, 10% loss cost at most 1.19 times the loss-free time under equal sharing, and 1.53 times the loss-free time in the order.
- Simulated at 100 Mbit/s and 20 ms, with mean loss bursts of 4 and 8 packets, up to 0.7% of the fetches below 100 kB exceeded the factor of 2.
- Of 700 fresh seeds of `rankcast-testbed check`, 200 of them with four timer resolutions, one left a request in the tables of its routers.

## Second client

`tests/e2e/second_client` was written from `docs/protocol.md` and `docs/content-format.md` before reading `src/`, and
passed at its first run. It had to guess the Hello's version, the counts of absent stripes, the bytes that a tag covers
inside a Confirm, and the first chunk number of a list. The protocol page now states these, the value ranges, and the
mistakes that end a session.
