# The static archive crashed with a static C++ run time

Case `static_runtime_crashes_launcher`, found by an independent model tester (libraries).

**Symptom.** A launcher with `librankcast.a` and `-static-libstdc++` linked, and died at its first fetch.

**Cause.** The build made every C++ symbol of the archive weak, also the undefined ones. A weak reference takes nothing from an archive, so `operator
new` was null.

**Fix.** Only defined symbols become weak.

**Cost.** None.

**Tests.** The case.
