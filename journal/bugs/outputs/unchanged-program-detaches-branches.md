# An unchanged program detached branches

Case `unchanged_program_detaches_branches`, found by an independent model tester (a review of the product rules).

**Symptom.** An update by name from 1.0.1 to 1.1, which both have 1.0 as `--base`, keeps the archives of 1.0.1.

**Cause.** By their files, branches with an unchanged program equal two expansions with a common tool.

**Fix.** Their common base is numbered like them, and the game of two expansions is not. If 3e2d03f has published them, the base has no name, and the files still stay.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** See there.

**Tests.** The case.
