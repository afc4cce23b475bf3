# A cache disk that did not respond blocked fetches

An independent model tester (routers) found `stalled_cache_disk_blocks_fetches`. With the disk tier's file system stopped, fetches of cached
content timed out, although the origins were up.

## Cause

A read had no timeout, and its entry kept its memory.

## Fix

A read times out if its queue completes nothing for 2 s, and after 10 s in any case. The miss then goes upstream, and all misses bypass the disk until the
read has completed. The index is kept, so the disk serves again afterwards. A fixed 2 s would have sent the load of a busy but working disk to the uplink.

## Cost

The first misses after the fault wait 2 s. A disk with more than 10 s of queue sends misses upstream.

## Test

`DiskCacheTest.IsBypassedWhileTheDiskDoesNotRespond`.
