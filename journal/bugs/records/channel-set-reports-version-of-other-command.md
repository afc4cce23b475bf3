# `channel set` printed the version of another command

Case: `channel_set_reports_version_of_other_command`. Found by an independent model tester (history).

**Symptom.** Two overlapping commands both printed version 3, with different targets.

**Cause.** A change returned the newest record that any answer had shown. `--at-release` also numbered its switch after that record, so a later change did not cancel it.

**Fix.** A change returns its own record. It costs nothing.

**Tests.** The case and `ReleaseLinearizabilityTest`.
