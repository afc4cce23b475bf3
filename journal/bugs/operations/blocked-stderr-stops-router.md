# A full stderr stopped a daemon

Case `blocked_stderr_stops_router`, found by an independent model tester (field use).

**Symptom.** With a stalled log reader, a router stopped serving at its next log line, and ignored SIGTERM.

**Cause.** Workers wrote the log synchronously.

**Fix.** A daemon waits at most 100 ms for stderr to become writable, then drops lines without waiting, and later logs their count.

Rejected: spdlog's asynchronous logger. Its thread blocks in the write, and the exit joins that thread. `O_NONBLOCK` would also change the file of
every process that shares it.

A [thread](stalled-terminal-stops-router.md) has since replaced the `poll`.

**Cost.** Lines are lost while the reader is stalled.

**Tests.** The case.
