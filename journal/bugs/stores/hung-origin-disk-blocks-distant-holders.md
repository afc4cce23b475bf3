# An origin with a hung disk kept attracting requests

Found by an independent model tester (history). Case: `hung_origin_disk_blocks_distant_holders`.

## Symptom

The nearest holder's disk stopped responding. The other holders were 5 hops further away, so fetches timed out, while that origin was ready.

## Cause

An origin withdrew a content only after a read had failed, and a hung read never does.

## Fix

If reads are pending and none completes for 3 s, the origin withdraws the requested contents like damaged ones, and reports `stalled_disk`. The next completed read ends both.

## Cost

None. One hung read among others that complete is not detected.

## Tests

The case.
