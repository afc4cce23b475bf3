# A forked child kept the output locked

Case `forked_child_keeps_output_locked`, found by an independent model tester (libraries).

**Symptom.** After a launcher had forked a child that did not call `exec`, every later fetch or commit of the output failed for as long as the child
lived.

**Cause.** `flock` belongs to the open file, which the child shares, and the library only closed its own descriptor.

**Fix.** The lock is released explicitly. That alone misses the usual reason for such a child: a crash reporter outlives a launcher that never runs a
destructor. A fork handler therefore replaces the locked descriptors in the child.

Rejected: `fcntl` locks, which a child does not inherit. They do not exclude two fetches of one process, or an earlier release.

**Cost.** A mutex at each lock and each `fork`.

**Tests.** The case, and `PosixFileSystemTest.ChildOfADeadProcessDoesNotKeepItsLock`.
