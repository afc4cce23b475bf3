# A withdrawal was forgotten while the output was locked

Case `locked_output_commits_withdrawn_version`, a lead of an independent model tester (clients and connectors).

**Symptom.** A fetch exited 4 for the staged version while another command held the output's lock, or while the output was mixed. `commit` then installed the
withdrawn version.

**Cause.** The erasure needs the lock and a successful recovery, and its result was ignored.

**Fix.** After a failed erasure, the fetch creates `staged-withdrawn-HASH`, which needs no lock. The hash is that of the source record which it has read before,
so the file cannot apply to a version that the lock's owner stages meanwhile. A mixed output without an unfinished log no longer prevents the erasure, also by
`discard`.

**Cost.** One optional file, which `968c958` ignores. The staged files stay until the next fetch or `discard`.

**Tests.** The case.
