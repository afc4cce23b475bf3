# Promoted beta keeps files of its base (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `promoted_beta_keeps_files_of_its_base`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** An update or rollback by name between stable/1.0 and beta/1.1, which has it as
`--base`, keeps the dropped files, although it changes the program and shares most paths and bytes.

**Cause.** Most paths and a changed program no longer suffice between numbered names that differ in a word. That was deliberate, and is a regression against 968c958.

**Not fixed.** Up to renaming, the case equals `moon/1` with the base `game/1`, which changes the program and overwrites half of the game. The deletion there is the greater harm.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
