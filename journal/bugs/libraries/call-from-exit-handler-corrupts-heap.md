# A call from an exit handler used destroyed objects

Case `call_from_exit_handler_corrupts_heap`, found by an independent model tester (clients and libraries).

**Symptom.** A call of the C API from an `atexit` handler aborted with a double free.

**Cause.** The main thread's `thread_local` strings had been destroyed.

**Fix.** That of [windows-thread-exit-corrupts-heap.md](windows-thread-exit-corrupts-heap.md).

**Cost.** None.

**Tests.** The case.
