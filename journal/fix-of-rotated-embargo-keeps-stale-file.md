# Open: the fix of a first version that has changed its key under embargo is installed beside it

An independent model tester (review of the fixes) found it. The case `fix_of_rotated_embargo_keeps_stale_file` is an expected failure.

**Symptom.** A first version moves to a new key under embargo, gets a fix with `--base`, and is released all the same. An update by name to the fix keeps a dropped file, with a warning. A channel or a common public base avoids that.

**Cause.** The new key [cannot read that base](rotated-embargo-cannot-be-base.md), so the fix has neither its hash nor its paths, and is [a version without a base](version-without-base-keeps-stale-file.md) to a console.

**Fix.** None is known. The index of the base is encrypted and salted, and the content of the fix is immutable by the time of the release. A refusal would only make the studio omit `--base`, which has the same result and lifts the order of
the releases. The warning of `publish` names the channel as the remedy.
