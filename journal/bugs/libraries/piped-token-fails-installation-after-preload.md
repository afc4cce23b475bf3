# A token from a pipe fails the installation after a preload

Found by an independent model tester, on real processes. It is open.

**Symptom.** With `--token /dev/stdin`, `fetch` succeeds, but `fetch --preload --wait` preloads and then exits 8. `channel wait` without `--after` exits 8, and `verify` of a directory exits 2. With `--trust` from a pipe, that fetch and `verify` exit 2.

**Cause.** These commands run two fetches or queries, and each reads the files again. `make_client_options` keeps the token only for the first call of `get_token`.

**Test.** The case `piped_token_fails_installation_after_preload`, which is expected to fail, and passes with `CONTROL=1`.
