# No command moved the aliases that an earlier release had left on the old key

An independent model tester (operator) reported it as a lead. The case is `release_keeps_aliases_of_earlier_rotation`.

`release --at` of release `968c958` signed only the manifest with the new key. After an upgrade, the command saw that key and signed nothing else, and `publish` cannot read a version under the embargo of another key.
After the old key's removal, the version could not be preloaded or installed.

`release` now signs each internal name of the version that has another key, whichever key the manifest has. That costs one more listing of those names.

Test: the case.
