# Exhausted memory aborted the launcher

Case `exhausted_memory_aborts_launcher`, found by an independent model tester (libraries).

**Symptom.** With 15 to 35 MB of address space left, 15 of 400 launchers died of SIGABRT.

**Cause.** The handler of the fetch's thread allocated its message before it had released anything. Disk threads caught only `bad_alloc`, and only in
the task, but OpenSSL's failure is another exception. The destructors of `Fetch` and `Connection` allocated a task.

**Fix.** A disk thread hands any exception to the event loop without allocating, and the loop throws it. The fetch's thread releases its resources
first, and falls back on a message that needs no allocation. Cancelling and closing are flags.

**Cost.** None.

**Tests.** The case.
