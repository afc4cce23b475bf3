# Destructors of thread_local objects in the C API

Case `windows_thread_exit_corrupts_heap`, found by an independent model tester (libraries).

**Symptom.** On Windows, the exit of any thread that had called the C API corrupted the heap. It was seen under Wine; no real Windows was tested.

**Cause.** MinGW-w64 12 frees a thread's emulated storage before it runs the destructors. On Linux, a call from an exit handler used the same objects
after their destruction.

**Fix.** No `thread_local` object of the C APIs has a destructor. The error message is an array, a fetch owns the paths of its outcome, and the
displaced paths of a recovery are in a table by thread.

Rejected: keys of `pthread_key_create`. The client's directories include no system header, so each console port would have had to implement them.

**Cost.** Messages are cut at 8,191 bytes. A thread whose last recovery has displaced files leaves their names allocated when it exits, until its ID
is used again.

**Tests.** The case, under Wine.
