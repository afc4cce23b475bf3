# A launcher under Wine can hang if it exits during a fetch

A lead of an independent model tester (libraries). It is no fault of the library, and has no case.

**Symptom.** A program that returned from `main()` without destroying its three running fetches hung in 6 of 1,170 runs under Wine 8.0.

**Wrong guess.** `ExitProcess` kills the other threads before the DLL's destructors run, so a destructor might have waited for a lock of a killed thread.

**Cause.** In all six backtraces, the last thread waits in `pthread_mutex_lock`, called from the same address in Wine's own `ntdll.so`. That mutex is Wine's, and
no other thread is left to release it. No real Windows was tested.

**Fix.** None is needed. A launcher that destroys its fetches first did not hang in 178 runs.
