# Open: a stalled terminal still stops a daemon

Case `stalled_terminal_stops_router`, found by an independent model tester (review of the fixes).

**Symptom.** A router whose stderr is a terminal that nobody reads stops serving, and ignores SIGTERM.

**Cause.** A terminal is writable while it has room for one byte, and then blocks in the middle of a line. The [fix for
pipes](blocked-stderr-stops-router.md) relies on `poll`.

**Fix.** None yet. A detached thread with a bounded queue would cover terminals and hung disks too.

**Cost.** None.

**Tests.** The case, which is expected to fail.
