# A repair waited for generations that no origin serves

Found by an independent model tester (origins). Case: `repair_requires_untrusted_generations`.

## Symptom

After a key rotation, a truncated base of a live version was not repaired in 60 s, although two intact holders were up.

## Cause

The repair required the generations of every complete entry. No origin serves those that only an untrusted name has, and their requests filled the window.

## Fix

A transfer requires only what trusted names and its own publishers need. Damage in the rest is found once its key is trusted again.
The first version marked that rest as incomplete, which [lost both copies](repairs-drop-both-copies-of-untrusted-base.md).

## Cost

None.

## Tests

The case.
