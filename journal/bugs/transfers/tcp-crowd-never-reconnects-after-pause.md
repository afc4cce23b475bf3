# TCP consoles never reconnected after a pause of their router

An independent model tester (routers) found `tcp_crowd_never_reconnects_after_pause`. After a pause of 15 s, none of 300 consoles with two TCP
paths each connected again.

## Cause

The accept queue held 4,096 connections, and a worker accepted 500 per second, so each waited 8.2 s. A client abandons an attempt after 7 s, and its
next attempts kept the queue full.

## Fix

The listener discards a connection that its client has closed, without a handshake and at 1/200 of the charge against the rate. That alone would not
suffice: under overload, the queue would grow until the connection at its head is just under 7 s old, and dies during its handshake. The
queue therefore holds 1,000 connections, or 2 s. All 600 paths of the case have a session 5 s after the pause.

## Cost

Beyond 1,000 waiting connections per worker, the kernel drops SYNs, which the racing attempts of a client repeat.

## Test

`TcpConnectionsTest.AbandonedConnectionsDoNotCountAgainstTheAcceptRate`.
