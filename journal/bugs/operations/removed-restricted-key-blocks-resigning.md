# A version of a restricted prefix cannot be signed again after the removal of its key

Found by an independent model tester, on real processes. It is open.

**Symptom.** The origins no longer trust the stolen key of a restricted prefix. The documented `publish --key NEW --trust old.pub` of a version with a base exits 5 on every run
that does not exit 8, so the version stays unavailable. A second `--trust` with the new file avoids the exit 5.

**Cause.** `make_base_fetcher` adds the command's own key as a plain key, which `TrustStore::is_key_trusted` ignores under the restriction of the old file.
`fetch_published_tree` therefore refuses the temporary name that the command has signed. `restricted_resigning_distrusts_own_key` has the same cause.

**Test.** The case `removed_restricted_key_blocks_resigning`, which is expected to fail, and passes with `CONTROL=1`.
