# An installation that could not fit erased its preload

`refused_installation_erases_preload`, found by an independent model tester (clients and connectors). It exited 6 afterwards.

**Cause.** The apparent size of the sparse files counted as the space that they would free.

**Fix.** Only stored generations count, except on the formats of Windows, where a file need not be sparse.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/refused_installation_erases_preload.py`.
