# A damaged holder of a base hid an intact version

Found by an independent model tester (a check of the first fix). Case: `damaged_base_holder_hides_intact_version`.

## Symptom

The only running holder of a whole base was damaged and read-only. A version exited 3, although another origin had all that it reuses.

## Cause

A regression of [the fix for partial holders](partial-holder-blocks-replication.md). Routes led only to the complete holder, which no longer withdrew in favor of a partial one.

## Fix

It withdraws for 1.5 s at a time instead of 60 s, so requests reach both holders in turn.

## Cost

Two log entries per name about every 2.5 s, until the repair ends.

## Tests

The case.
