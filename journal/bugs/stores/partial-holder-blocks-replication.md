# Origins asked only a holder of a part

Found by an independent model tester (origins and history). Case: `partial_holder_blocks_replication`.

## Symptom

At a site that had only the reused part of a base, two origins asked each other for the rest after it was published again. The backlog never reached 0.

## Cause

Routes led to the nearest holder of any name of a content, and an alias is such a name.

## Fix

Routes lead to the holders of the whole content or, if there is none, of all of its aliases. Other holders are used only while none of those is reachable. A damaged holder
[withdraws only briefly](damaged-base-holder-hides-intact-version.md) in favor of a partial one.

## Cost

While a nearer origin has only aliases of a content, requests go to a more distant one that has all of it.

## Tests

The case.
