# Rollback after earlier installation keeps files (open)

Case `rollback_after_earlier_installation_keeps_files`, found by an independent model tester (a second review of the chain of bases).

**Symptom.** A rollback by name from 1.2 to its indirect base 1.0 keeps the newer files if release
3e2d03f has installed 1.2.

**Cause.** 3e2d03f has recorded neither a name nor the bases, so the rollback needs most paths. 968c958 deletes by a guess that also deletes games.

**Not fixed.** No attempt was made. The rollback deltas could prove the link.
See [product-identity.md](product-identity.md#the-chain-of-bases).

**Tests.** The case, which is expected to fail.
