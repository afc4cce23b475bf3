# A staged file that is damaged after its read-back is installed (open)

- **Found by** an independent model tester.
- **Symptom.** A small file is complete and read back early in a slow download. The device then changes one of its bits, which changes no time. The fetch exits 0.
- **Cause.** Each file is read from the device once.

## A trade-off for speed, with an inherent remainder

This case is not inherent: a read-back of all files at the end would pass it. It stays open because of that order's cost. Some window, however, remains in any order.

A read shows what the device held at that moment. Whatever the client does, each file has a last read, and the exit follows it. Damage in between is invisible to the client: the same calls return the same
results as without it, so it exits 0 in both runs. Reads take time, so with two files, the last read of one ends before that of the other begins.

Only the length of the window can change:

| Order | Window of the first file | Cost |
|---|---|---|
| Read each file back when it is complete | The rest of the download | None while the disk is faster than the network |
| Read all files back at the end | The read of all others: 17 min for 100 GB at 100 MB/s | The same time, added to each fetch |

The second order would pass this case, whose damage happens during the download, and fail the same case with the damage a few seconds later. The read-back exists to find writes that the disk has lost or
altered, and it finds those at any time. Later decay is equally likely before and after the exit, and the file then stays on that disk for months; `verify` and the next fetch find it.
The early read-back therefore stays, as a choice of speed over a shorter window, and P1 states both.

- **Test.** `tests/e2e/cases/components/staged_file_damaged_after_read_back_is_installed.py`, an expected failure.
