# One bit in the hash of erased data made a live version unfetchable

Found by an independent model tester (operator). Case: `erased_base_makes_hash_page_unrepairable`.

## Symptom

After the unpublish of a base, the last holder had one flipped bit in the hash of an erased generation. The version that reused the rest exited 3.

## Cause

A page is rebuilt from the data under it, and the erased generations were gone. One wrong slot invalidates the whole page.

## Fix

An origin that erases generations, or copies only some, writes the verified hash pages to a second file. A rebuild tries that file first.

## Rejected options and wrong guesses

A search over single flipped bits would cover this script, but not a damaged sector.

## Cost

One more file per partial content, of 0.012% of its size. Contents that an earlier release has erased get it only with their next erasure or repair.

## Tests

The case.
