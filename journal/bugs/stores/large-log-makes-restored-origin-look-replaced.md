# A restored origin took itself for a replaced one

Found by an independent model tester (origins). Case: `large_log_makes_restored_origin_look_replaced`.

## Symptom

With 500 names at 250 ms, a restored origin became current. After its next restart it logged "another store has replaced this one" and dropped its fingerprint.

## Cause

The other origins read the membership once per route change. That read timed out before the restored origin's log had loaded, so they never listed its store.

## Fix

A current origin repeats the read until every reachable origin has reported and is a member.

## Cost

Up to 4 reads per second while a reachable origin is not a member.

## Tests

The case. Its last step publishes with 2 of 3 restarted origins, which needs their [witnesses](restart-beside-stopped-origin-blocks-release.md).
