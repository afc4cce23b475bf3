# Open: exhausted memory in the first call disables the library

Case `exhausted_memory_disables_library`, found by an independent model tester (libraries).

**Symptom.** If memory runs out during a process's first call, each later fetch of that process fails, in 2 of 150 runs.

**Cause.** By reading, a static variable keeps the failed lookup of SHA-256, and OpenSSL keeps failures of its own initialization.

**Fix.** Open. Untried: look up the algorithms when the library loads.

**Cost.** None.

**Tests.** The case, which is expected to fail.
