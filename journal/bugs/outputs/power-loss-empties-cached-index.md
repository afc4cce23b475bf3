# A power loss emptied the cached index

`power_loss_empties_cached_index`, found by an independent model tester (updates). The next preload under embargo downloaded the whole game.

**Cause.** The file was never synced.

**Fix.** It is synced with its directory, before the log is removed.

**Cost.** Two syncs in each commit.

**Test.** `tests/e2e/cases/outputs/power_loss_empties_cached_index.py`.
