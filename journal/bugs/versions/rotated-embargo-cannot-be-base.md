# After a key rotation, a version under embargo could not be a base

An independent model tester (operator) found it. The case is `rotated_embargo_cannot_be_base`.

**Symptom.** The manual's last-minute fix, with `--base` of a version that a rotation had moved under embargo, exited 5.

**Cause.** The release key is derived from the first publisher key, so the new one cannot read the base.

| Option | Result |
|---|---|
| Origins give the release key to a trusted publisher | A key that only releases could read every build unnoticed, and it needs a new message. Rejected |
| An option for the old private key | That key can be lost or destroyed. Rejected |
| **Publish without reading that base** | Consoles have installed its public bases, not the base itself |

**Fix.** If the base is signed with the command's key, the version inherits its public bases, and still cannot be released before it. The embargo of another key still exits 5.

**Cost.** The version reuses neither the data nor the preloads of that base, and has no deltas from and to it until the command is repeated after the base's release. `publish` warns of that.

**Tests.** The case, and `test_version_that_has_changed_its_key_under_embargo_is_the_base_of_a_fix`.
