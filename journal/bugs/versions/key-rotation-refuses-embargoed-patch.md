# A key rotation could not move a patch whose base was under embargo

An independent model tester (versions) found it. The case is `key_rotation_refuses_embargoed_patch`.

`release --at` with the new key exited 2 for such a patch, and after the old key's removal its preloads exited 5. That command is the only one that changes the key under embargo, because the
new key cannot decrypt the version to compare its files. It refuses any release time while a dependency is under embargo, since the origins release by time alone.

| Option | Result |
|---|---|
| Schedule the patch if its bases are scheduled earlier | A later postponement of a base would let the patch reveal it. Rejected |
| With another key, always sign without a schedule, and exit 0 | A studio that releases with a second key would take a refused launch for scheduled. Rejected |
| The release of the base also signs the versions that depend on it | It would sign what the thief of a key has published. Rejected |
| A new option | The manual's steps would still fail |
| **Sign without a schedule only if the time is 10 or more years ahead** | The manual already asks for a distant time, which stands for none |

The command removes any release time that the old key has set, warns, and prints `release_at` as null. A nearer time still exits 2 and changes nothing, and so does any time
with the key that has published the version. The fix has no other cost.

Tests: the case, and `test_version_with_a_base_under_embargo_changes_its_key_without_a_schedule`.
