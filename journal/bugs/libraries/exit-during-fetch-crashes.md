# OpenSSL was cleaned up under a running fetch

Case `exit_during_fetch_crashes`, found by an independent model tester (libraries).

**Symptom.** 34 of 80 launchers that returned from `main` while a global `Fetch` was downloading crashed.

**Cause.** OpenSSL registers its cleanup with `atexit` at its first use, so it ran before the destructors of earlier globals. The launcher could not
prevent that, because the library hides its copy of OpenSSL.

**Fix.** A constructor function with the first priority disables the handler. A call in each entry point would have missed the next new one. The
disassembly of the library shows no other static object with a destructor that a fetch uses, except two empty containers.

**Cost.** A host that shares its OpenSSL with the publish library also loses the cleanup at exit, which only frees memory.

**Tests.** The case: 80 of 80 launchers exit 0.
