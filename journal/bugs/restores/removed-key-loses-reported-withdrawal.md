# The unpublish of a removed key is undone without a line

Found by an independent model tester. Test: the case `removed_key_loses_reported_withdrawal`.

**Symptom.** The build was public again, and the command listed nothing.

**Cause.** Origins dropped the report, and the planner ignored untrusted rows.

**Fix.** The command exits 5 and names the change, unless `--skip-untrusted-changes` is given. We did not import it: the key may have been removed because it was stolen.
