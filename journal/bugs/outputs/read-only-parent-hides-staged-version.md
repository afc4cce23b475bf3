# A read-only parent hid the staged version

Case `read_only_parent_hides_staged_version`, found by a model developer's audit of the fix of `moved_state_forgets_channel_version`.

**Symptom.** After the parent of the output became read-only, `commit` exited 4 for a staged version.

**Cause.** The state moved into the output, although the existing directory beside it was still writable.

**Fix.** That directory stays in use. A rule that kept it only while it has a log was rejected, because the location would change in the middle of a command.

**Cost.** None. If the output becomes a mount point, no staged file can be renamed into it, so `commit` still exits 4, and a fetch installs the version.

**Tests.** The case.
