# A reload that failed had applied its settings

Found by an independent model tester, with real processes.

**Symptom.** With an unusable `disk-cache`, `systemctl reload` exited 6, but the new `trust` was in effect and no alert fired.

**Cause.** Only `--check` checked the directories.

**Fix.** Both call `load_checked_config`.

**Tests.** The case `failed_reload_applies_settings`.
