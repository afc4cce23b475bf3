# An unloaded plug-in crashed its launcher

Case `unloaded_plugin_crashes_launcher`, found by an independent model tester (clients and libraries).

**Symptom.** A launcher loaded a C plug-in that links `librankcast.a`, fetched, and unloaded it. The exit of that thread then crashed. `968c958` did
not crash.

**Cause.** OpenSSL registers a destructor for the exit of each thread. Its exit handler used to delete that at `dlclose`, and [the fix for exits
during a fetch](exit-during-fetch-crashes.md) disabled the handler. Only the shared libraries were linked with `-z nodelete`.

**Fix.** The code pins the object that contains it when that loads, as it already did on Windows. A linker flag on the CMake target would have missed
other build systems. Pinning at the first call would be too late, because OpenSSL is initialized at load time.

**Cost.** Such a plug-in is never unloaded.

**Tests.** The case.
