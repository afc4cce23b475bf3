# A backup during a wait failed the fetch of a correct file

Case `backup_during_wait_fails_current_file`, a lead of an independent model tester (clients and libraries).

**Symptom.** A backup hard-linked a single file, or restored it, while a fetch waited. If the released version had the same bytes, the fetch exited 6: "has changed during the fetch".

**Cause.** The fetch opened the output, and took its status, before the wait.

**Fix.** It opens a changed output again before it compares the bytes.

**Cost.** One more `stat`.

**Tests.** The case.
