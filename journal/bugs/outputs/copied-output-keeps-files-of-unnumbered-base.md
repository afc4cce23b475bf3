# Copied output keeps files of unnumbered base (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `copied_output_keeps_files_of_unnumbered_base`, found by an independent model tester (a review of the chain of bases).

**Symptom.** In an output without its state directory, an update by channel keeps the files that it
has dropped, if the builds are named by commit hashes.

**Cause.** Every base of an unnumbered name counts as another product if its dropped files hold a third of the bytes. 968c958 deletes them.

**Not fixed.** Up to renaming, the case equals an expansion `moon` with the base `game` that changes the program, and the deletion there is the greater harm.
The history of the channel cannot decide the case either: its only target is the second build, as that of an expansion's new channel is.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
