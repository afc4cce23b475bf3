# Exhausted memory in the first call disabled the library

Case `exhausted_memory_disables_library`, found by an independent model tester (libraries).

**Symptom.** If memory ran out during a process's first call, each later fetch of that process failed, in 2 of 150 runs.

**Cause.** A static variable kept the failed lookup of SHA-256. A retry of that lookup would not have been enough: OpenSSL registers all algorithms of
an operation type at its first use, and does not repeat that after a failed allocation.

**Fix.** One algorithm of each operation type that the client uses is fetched when the library loads, in its [private copy of OpenSSL](launcher-cannot-override-openssl-configuration.md). Afterwards, about 2,100 first calls with
allocation failures injected at random points were all followed by a successful fetch in the same process. With a single injected failure, 6 of them
reported a valid key file as invalid; a real shortage has not shown that.

**Cost.** About 3 ms at each load of the library (measured with the first version, which ran in the command too: 21 instead of 18 ms for `--version`, mean of 100 runs on a loaded host).

**Tests.** The case.
