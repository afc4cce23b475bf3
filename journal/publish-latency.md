# The latency of a small publish

**Problem.** The vote and the node identities had slowed a publish of 1 kB from 25 to over 100 ms. The goal was 50.
Figures are medians of `bench/publish/latency_benchmark.py`, in ms, for the whole command with local origins.

| 3 alternating runs on an idle virtual machine | 2 origins | 4 origins |
|---|---|---|
| Release `3e2d03f` | 86 to 96 | 109 to 125 |
| **An origin does not [moderate its input](wake-ups.md) for 50 ms after a publisher's request** | 62 to 71 | 77 to 90 |

A publish is a chain of about 20 messages and disk completions, and each could wait 3 ms. On a second machine the same change
gives 38 to 43 ms with 2 origins, so the goal holds only there.

| Further option, on the second machine | Result | Verdict |
|---|---|---|
| Skip the second accept round if the holders are a majority | One of four rounds, with at most 3 origins; not measured alone | Rejected. With 3 origins it changes which of them hold an abandoned vote, and the tests of that recovery no longer reach their state |
| Remember verified signatures; an origin verifies 26 per publish, and half are repeats | 35 to 37 | Rejected: a cache in the check of signatures, for 4 ms |
| Stores on tmpfs, as the limit of any change to the store | 27 to 29 | Each record needs two synced copies and a marker |

The rest is flat. Of 60 ms under the profiler, loading the program takes 8, OpenSSL's start and the identity 9, the handshakes 10,
three records and the content 15, and the votes' signatures most of the remainder.

## The limit of a second design

The remaining ideas were fewer signatures, by trusting the session to a neighboring origin, and fewer records, by keeping an upload's state in its
vote. Before changing a protocol and a stored format, we measured their limits with a build that skips the work. Medians of 12 publishes, in 3
alternating runs on an idle virtual machine:

| | 2 origins | 4 origins |
|---|---|---|
| Release `3e2d03f` | 84, 91, 87 | 107, 118, 120 |
| **The product** | 52, 59, 64 | 65, 72, 80 |
| No check of a record's or a message's signature | 47, 52, 61 | 57, 65, 74 |
| Neither of the two upload records | 45, 55, 54 | 59, 64, 68 |
| Both | 42, 49, 51 | 46, 54, 57 |
| The product, with its stores on tmpfs | 34, 34, 35 | 45, 45, 44 |

Even both limits together miss 50 ms in half of the runs, so we built neither. An origin writes four records in series, with 24 syncs in all, and the disk
accounts for 17 to 35 ms. A log with one sync per record would remove most of that, but [origin-store.md](origin-store.md) has the reason against it.

## Fewer steps in series

A trace of one origin showed 28 syncs and 20 file creations in one chain. This design keeps every one of them, and the stored format.

- The two copies of a record are written concurrently, and the content's three syncs are concurrent. The marker still follows the copies.
- An answer no longer waits for an upload record or for the removal of the vote. With the first change, that leaves 13 syncs in the chain.
- If every origin is a holder, the holders' round of accepts is also the majority's. Unlike the rule above, this asks the same origins as before.
- A self-enrolled identity is not encoded as PEM and parsed again.

They were measured only together, because each is smaller than the noise. The cells are the medians of the runs, which alternate within a set. Each set had its own 32-core virtual machine.

| Set | Build | 2 origins | 4 origins |
|---|---|---|---|
| 1 | Before | 43, 57, 66 | 57, 70, 80 |
| | All, but a prepare waits for the upload record | 39, 54, 57 | 49, 70, 69 |
| 2, on an overloaded host | Before | 84, 61, 92, 60, 90 | 108, 113, 76, 78, 85 |
| | **All** | 47, 77, 40, 74, 63 | 58, 94, 61, 92, 58 |
| 3 | **All** | 47, 47, 47 | 51, 52, 55 |
| 4 | Release `3e2d03f` | 84, 92, 87 | 101, 113, 111 |
| | **All** | 39, 52, 52 | 49, 66, 65 |

**The goal is reached in 4 of the 6 undisturbed runs with two origins, and in 1 with four.** The gain over the previous build is within that build's range in sets 1 and 2, so it is not established.

Later runs on one machine are often slower. The profiled machine has ext4 without a journal, which skips recently deleted inodes one by one, so that a file creation took 0.8 ms.
Renaming the markers would halve the creations. We did not build it, because a rename whose change time is lost at a power failure would make the store look restored.
With four origins, the publisher's CPU is the other limit: OpenSSL's start, four handshakes, and a signature per answer.
