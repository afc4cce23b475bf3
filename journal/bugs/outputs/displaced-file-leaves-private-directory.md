# An update made a private file readable

`displaced_file_leaves_private_directory`, found by an independent model tester (updates). The output had mode 0700. Another user read the player's
edited file in `displaced`.

**Cause.** The state directory followed the umask.

**Fix.** Each command removes the permissions of the state directory that the output does not grant. Each directory in `displaced` gets the same from
its counterpart, and `backup` from the ancestors of the files that will be displaced. If the groups differ, only what both classes have remains; with
a different ACL, what all its entries grant.

Mode 0700 for all state would have broken game libraries that a group shares. Copying all attributes of the output would have changed what staged
files inherit.

**Cost.** Permissions are never widened again. Windows keeps the inherited ACL.

**Test.** `tests/e2e/cases/outputs/displaced_file_leaves_private_directory.py`.
