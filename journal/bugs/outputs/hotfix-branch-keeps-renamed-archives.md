# An update from a hotfix branch kept its files

Case `hotfix_branch_keeps_renamed_archives`, found by an independent model tester (review of the fixes).

**Symptom.** 1.0.1 and 1.1 both had 1.0 as `--base`. The update by name from one to the other kept the old archives, or an added file in the case
`hotfix_branch_keeps_added_file`.

**Cause.** To keep `dlc/1` and `dlc/2` of one template apart, [branches had to share half of their bytes](../../product-identity.md). Builds that rename
their archives do not.

**Fix.** A changed program and 1% of the bytes suffice again if the installed version's number has a period. Restoring that rule for all numbers would
let expansions with a changed uninstaller delete each other.

**Cost.** One more rule about names. Branches that are numbered without a period still keep their files.

**Tests.** The two cases.
