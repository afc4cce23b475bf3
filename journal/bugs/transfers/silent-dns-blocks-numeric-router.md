# A silent DNS server blocked the numeric routers of a path

An independent model tester (field use) found `silent_dns_blocks_numeric_router`. With the path `IP:PORT,NAME:PORT`
and a DNS server that dropped queries, a fetch sent nothing for 10 s per name.

## Cause

One thread resolved all routers of a path in turn, and the path got its addresses only at the end.

## Fix

Each name has its own lookup, and the path gets each address when it is known. Using every numeric address at once would have made a fallback address the
first router of every console, so an address waits up to 0.75 s for the names that precede it.

## Cost

One thread per name while its lookup runs, instead of one per path.

## Test

`test_unanswered_dns_lookup_does_not_block_a_numeric_router`, in which `/etc/hosts` is a FIFO without a writer.
