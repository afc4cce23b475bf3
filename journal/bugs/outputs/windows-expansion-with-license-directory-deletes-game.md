# A common crash reporter let a Windows expansion delete its game

Case `windows_expansion_with_license_directory_deletes_game`, found by an independent model tester (a review of the product rules).

**Symptom.** `apps/441` deleted `apps/440` on ext4. Both ship `CrashReporter.exe`; one has the file `LICENSE`, and the other the directory `license`.

**Cause.** The fix for `versions_without_executable_block_rollback` introduced it. It counted any common `.exe` file as evidence, and compared the
conflicting paths without case.

**Fix.** A `.exe` file counts only for a conflict with the same spelling, with which the two trees cannot coexist anywhere.

**Not covered.** The same happens if the common tool has an executable bit: `expansion_with_common_tool_deletes_game`.

**Cost.** Windows versions without `--base` whose conflict differs in case stay side by side.

**Tests.** The case. The tester saw it fail 3 of 3 times before the fix.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
