# An alternate port ended a router's send threads

An independent model tester found this by reading, and confirmed it on real processes. A router with `--threads 3` had two threads named `rankcast-output`,
and none after one of its origins had been down for 20 s. They never returned, so worker 0 again sent all Data for child routers, and the
`rankcast_udp_*` counters lost the threads' part.

## Cause

The event loop ended its send threads whenever it opened or closed any socket. That was harmless while a router had one socket per worker. The recovery from a dead
source port opens another one after 4 s of unanswered Hellos, which any absent peer causes.

## Fix

Only socket 0, whose descriptor the threads use, ends them.

## Test

`EventLoopTest.SendThreadsEndOnlyWithTheirOwnSocket`.
