# Nothing arrived over a round trip of 3 s or more

An independent model tester (routers) found `long_round_trip_never_delivers`. On a loss-free path with a round trip of 4 s, a fetch of 10 kB
exited 3 after 60 s.

## Cause

The path counted as stalled before its first reply. It then changed its source port at least every 8 s and replaced its sessions, while the handshake,
the name and the data need three round trips on one port and session.

## Fix

A port or session stays for at least 8 round trips. Before the first reply the round trip is unknown, and the longest interval of 8 s covers the handshake.
The case takes 22 s. Round trips of 5 s or more still fail, because a handshake's nonce lasts 5 s, half of its cookie's lifetime.

## Cost

A path with a round trip above 125 ms leaves a dead NAT mapping later than after 1 s.

## Test

`StallTest.KeepsASessionWhoseRepliesAreInFlight` for the sessions, and the case for the port.
