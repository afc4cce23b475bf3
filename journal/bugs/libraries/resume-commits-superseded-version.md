# A confirmation outlived a pause

Case `resume_commits_superseded_version`, found by an independent model tester (libraries).

**Symptom.** A fetch was paused after its last byte, and the studio withdrew its version. It installed that version 10 ms after the resume, and
reported it as confirmed by the origins.

**Cause.** A confirmation is true only while the server that gave it would send a newer record. `DirectoryClient` kept it after the last face had
closed, and with a confirmation it waited for no face that was still connecting.

**Fix.** The confirmation now ends with the last session that has one. With no face at all, a commit waits 2 s for one. A resume asks every path
again. So does a poll that is over 1 s late, because a stopped process still believes in sessions that its routers have ended.

The monotonic clock stands still while a console sleeps, so no poll is late then. The library compares it with the wall clock ten times per second.
That part has no test, because the test machines cannot sleep.

Rejected: asking again before every commit. It needs no detection, but adds a read at the origins to each of 80,000 fetches, for a state that the
session already keeps current.

**Cost.** One round trip after a resume. A fetch that loses all its sessions before its commit waits up to 2 s for a new one, and otherwise reports
`confirmed_by_origins` false.

**Tests.** The case, and `InterruptedFetchTest` for a pause, a stopped process, a replaced path and no path.
