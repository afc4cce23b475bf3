# A promoted beta left the files of the stable version

`promoted_beta_keeps_files_of_stable_version`, found by an independent model tester (clients and connectors). The beta had been installed beside it.

**Cause.** The update matched one record by name and one by channel. It deleted the files of the first, and forgot both.

**Fix.** Every record with a common name or channel contributes its obsolete files.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/promoted_beta_keeps_files_of_stable_version.py`.
