# Expansion of earlier publisher deletes copied game (open)

Case `expansion_of_earlier_publisher_deletes_copied_game`, found by an independent model tester (a review of the chain of bases).

**Symptom.** In an output without its state directory, an expansion that changes the program deletes
its `--base`, if release 3e2d03f has published it.

**Cause.** 3e2d03f has published no names of bases.

**Not fixed.** The case equals an update of that release that renames its archives, which the manual promises to clean up.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
