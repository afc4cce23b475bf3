# A reload that fails has applied its settings

Found by an independent model tester, on real processes. It is open.

**Symptom.** A configuration has a new `trust`, and a `disk-cache` that is a dangling link. The unit's `ExecReload` exits 6, but the daemon has applied `trust`.
`rankcast_config_last_reload_successful` stays 1, so no alert shows that a restart would fail.

**Cause.** Only `--check` calls `check_directory`. `reload_config` does not.

**Test.** The case `failed_reload_applies_settings`, which is expected to fail, and passes with `CONTROL=1`.
