# Drops of the router's own interface queue were not counted

Case: `interface_queue_drops_are_not_counted`. Behind a short `tbf`, the kernel dropped the router's packets, and `send_buffer_full` and its alert stayed at 0.

**Cause.** Linux reports a full queueing discipline as success, unless the socket has `IP_RECVERR`.

| Option | Verdict |
|---|---|
| Set `IP_RECVERR` | Not built. Each ICMP error of a departed console would fail the next system call on the shared socket, and fill its error queue. `sendmmsg` also discards the error of any message but the first |
| Only correct the documentation | The alert would miss the most likely overflow |
| Add the kernel's `SndbufErrors` to the counter (kept) | |

The kernel's count is per network namespace, so it includes other programs. It counts a segmented message once, and also a send that met a full socket buffer and was repeated.
