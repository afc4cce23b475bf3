# A channel switch crashed the verification of a plain file

`channel_switch_crashes_file_verification`, found by an independent model tester (libraries). The channel changed to a tree while the file was
compared.

**Cause.** The comparison had no `discard_content`, so it went on and reported its result for the new content.

**Fix.** It cancels its tasks.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/channel_switch_crashes_file_verification.py`, and `DurabilityTest.VerificationOfADiscardedPlainFileReportsNothing`.
