# `discard` kept a partial file beside a directory

Case `directory_hides_partial_file_from_discard`, found by an independent model tester (clients and libraries).

**Symptom.** After a directory was installed in place of an interrupted single file, `discard` exited 0 and kept `OUTPUT.rankcast-part`.

**Cause.** It removed the file through the staging area, which refuses a directory as its output.

**Fix.** It removes the data files beside a directory that no fetch has locked.

**Cost.** None.

**Tests.** The case.
