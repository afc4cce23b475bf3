# A write to a kept file in the same clock tick went unnoticed

`write_in_same_clock_tick_is_missed`, found by an independent model tester (updates). On a file system with whole seconds, the fetch exited 0 with
other bytes. The manual listed that as a limit.

**Cause.** Equal times counted as proof, although the scan had run in the tick of those times.

**Fix.** Times are recorded only if they are outside the current tick before the file is read, as in Git's index. Otherwise each later check hashes
the file. A tick counts as 2.1 s if the time is a multiple of 10 ms, and otherwise as 20 ms. That also covers obsolete files, the staged files of a
directory and a kept single file.

**Cost.** A file that was written just before the fetch is hashed again. A staged single file still relies on its backdated time, because each seal
renews the time where that fails.

**Test.** `tests/e2e/cases/outputs/write_in_same_clock_tick_is_missed.py`.
