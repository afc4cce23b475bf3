# A holder that could not repair withheld its intact generations

Found by an independent model tester (origins). Case: `unrepairable_holder_withholds_intact_data`.

## Symptom

Each of two holders had one damaged generation, and one had a read-only disk. A fetch exited 3 after 30 s.

## Cause

A damaged holder withdraws the content for 60 s. Only a running transfer ended that early, and a repair that fails at `open` never runs.

## Fix

A repair that waits for its retry ends the withdrawal too. The holder then alternates between about 2 s withdrawn and up to 2 s announced.

## Rejected options and wrong guesses

Announcing the content for good after a failed repair would attract the requests for the damaged generation, although another holder has it.

## Cost

While a repair keeps failing, its origin adds two log entries per name about every 3 s.

## Tests

The case.
