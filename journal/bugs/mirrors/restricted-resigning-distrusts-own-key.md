# A publish distrusted its own key under a restricted prefix

Found by an independent model tester, with real processes.

**Symptom.** In a key rotation, a repeated `publish --key NEW --trust OLD` exited 7. After the removal of a stolen key, it exited 5 for every version with a base.

**Cause.** The command added its own key as a plain key, which the restriction in the old file overrides. It thus refused the names that it had signed itself.

**Fix.** `TrustStore::set_own_key` trusts that key for every name. The origins still decide where it may publish.

**Tests.** The cases `restricted_resigning_distrusts_own_key` and `removed_restricted_key_blocks_resigning`.
