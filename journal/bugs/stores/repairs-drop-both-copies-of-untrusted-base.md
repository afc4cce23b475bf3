# Two repairs dropped both copies of an untrusted base

Found by an independent model tester (a check of the first fix). Case: `repairs_drop_both_copies_of_untrusted_base`.

## Symptom

Both holders repaired the reused part of a base whose key was out of `trust`. After the key returned, the base was unavailable, although each generation was intact somewhere.

## Cause

A regression of [this fix](repair-requires-untrusted-generations.md). Each repair marked the base as incomplete, and an incomplete entry serves nothing.

## Fix

A repair leaves a published entry that it has not covered as it is. Every read is verified, so the remaining damage is repaired when it is found.

## Cost

Until its key is trusted again, such a copy counts as held although it may be damaged.

## Tests

The case.
