# A failed allocation aborted the launcher

Found by an independent model tester.

**Symptom.** One failed allocation in `read_group_quota` ended in a double free.

**Cause.** If an allocation fails in `path::operator/=` of libstdc++ 12, and the left path ends with a slash, its error path corrupts the heap. A program of five lines confirms that: `a/` and `/a/b/c/` crash,
and `a`, `/a/b/c` and `/` do not. The directory of cgroup version 2 was built by appending an empty name.

**Fix.** That path no longer ends with a slash. 0 of 5,864 launchers crash.

**Not checked.** The case fetches one file. A directory update may append to such paths too.

**Test.** `failed_allocation_aborts_launcher`.
