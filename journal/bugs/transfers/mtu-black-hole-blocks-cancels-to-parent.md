# A dropped stream chunk blocked a face that stayed up

An independent model tester (routers) found `mtu_black_hole_blocks_cancels_to_parent`. After the link to a parent started to drop packets above 1,000 bytes,
a burst of misses blocked the edge, although its other parent worked.

## Cause

The Interests formed a chunk of 960 bytes, which is never split. Only chunks of up to 700 bytes travelled with the probes, so the face stayed up
while its stream was blocked. A move waited without a limit for the reply to its Cancel, which was behind that chunk. The message stream could block in
the same way.

## Fix

After 8 attempts, a large chunk travels in every packet. On such a path the face becomes silent, so routes, names and requests all leave it. Smaller chunks
would only have moved the threshold. A move also stops waiting for its Cancel after 0.4 s plus 8 round trips.

## Cost

Packets are larger while a chunk has been lost 8 times in a row.

## Test

`FaceTest.FaceWhoseLargeChunkIsAlwaysDroppedBecomesSilent`. Our first attempt, `RouterNetworkTest.ParentThatMissesLargeControlPacketsIsReplaced`,
also passes without the fix, because its chunk sizes differ.
