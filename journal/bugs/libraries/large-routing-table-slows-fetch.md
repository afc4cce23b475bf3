# A large routing table slowed a fetch with `interface=all`

A fetch dumped every route twice per second on the thread of its transfer. With 1,000,000 routes, that more than doubled its time.

Linux cannot filter a dump by prefix length. The parser now skips a long prefix before it indexes the attributes, and the interval is at least 50 times the duration of the last check.
60 MB at 100 Mbit/s then took 7.8 s, against 5.9 s without `interface` (real processes, one run on a busy machine). The rest is the dumps at the start.

A thread of its own would still spend most of a core. Notifications over netlink would need a dump after each overflow of their socket, which BGP's updates cause.
The case needs 35 s to add its routes, so CI does not run it.
