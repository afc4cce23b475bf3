# Withdrawn content stayed if equal bytes were being published

Found by an independent model tester (origins). Case: `withdrawn_content_remains_after_equal_publish`.

## Symptom

`/game/rc` was unpublished during a publish of the same bytes as `/game/release`. After the unpublish of that name too, both origins kept the content.

## Cause

A running publish reserved the entries of its content under every name. The withdrawn entry became an upload, and nothing looked at it again.

## Fix

A publish reserves only the entry of its own name. That entry already keeps the files.

## Cost

None.

## Tests

The case.
