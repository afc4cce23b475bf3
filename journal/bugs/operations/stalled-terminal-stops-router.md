# A stalled terminal stopped a daemon

Case `stalled_terminal_stops_router`, found by an independent model tester (review of the fixes).

**Symptom.** A router whose stderr is a terminal that nobody reads stops serving, and ignores SIGTERM.

**Cause.** A terminal is writable while it has room for one byte, and then blocks in the middle of a line. The [fix for
pipes](blocked-stderr-stops-router.md) relies on `poll`.

**Fix.** A detached thread writes the lines, from a queue of 1,000. The caller waits up to 100 ms for its line, so that a crash loses none in
normal operation, and does not wait again until the queue has emptied. That covers pipes, terminals and hung disks alike.

The first version served consoles but still ignored SIGTERM: an exit handler of the C++ library flushes stderr, whose lock the stalled thread holds.
The exit now waits 1 s for the queue, and then skips the remaining handlers.

Under `ulimit -v`, the thread could get a heap arena of 64 MiB before the router had limited their number, and
`test_router_reduces_its_cache_to_an_address_space_limit` failed. A daemon now sets that limit before it starts any thread.

**Cost.** One thread, and a context switch per line.

**Tests.** The case, and `blocked_stderr_stops_router`.
