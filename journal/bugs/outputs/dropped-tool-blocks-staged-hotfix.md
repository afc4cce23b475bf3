# A dropped tool makes a hotfix look like another product

Case `dropped_tool_blocks_staged_hotfix`, found by an independent model tester (a review of the product rules).

**Symptom.** Before a first installation, `--stage` of 1.2 exits 6 while 1.1 is staged, if both have dropped an executable of their base. `968c958`
replaces the staged version.

**Cause.** `has_common_base()` takes a common dropped program as the sign of two expansions that have their game as `--base`.

**Fix.** A common dropped program is accepted if a common program differs between the two. The tool that two expansions share is identical.

**Cost.** `--stage` replaces a staged expansion by another one if both have their game as `--base`, names that differ only in a number, and different programs at one
path with 1% of their bytes. No installed file is affected.

**Tests.** The case.
