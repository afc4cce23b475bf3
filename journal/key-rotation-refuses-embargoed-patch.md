# A key rotation cannot move a patch whose base is under embargo

An independent model tester (versions) found it. The case `key_rotation_refuses_embargoed_patch` is an expected failure; this bug is open.

`release --at` with the new key exits 2 for such a patch, and after the old key's removal its preloads exit 5. `release_name` runs `check_dependencies_released` before the change of key.
That check keeps the patch from revealing its base, and `release` has no way to change only the key, so the check cannot simply be skipped. No fix was tried.
