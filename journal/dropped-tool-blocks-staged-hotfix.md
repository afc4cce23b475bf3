# A dropped tool makes a hotfix look like another product

Case `dropped_tool_blocks_staged_hotfix`, found by an independent model tester (a review of the product rules).

**Symptom.** Before a first installation, `--stage` of 1.2 exits 6 while 1.1 is staged, if both have dropped an executable of their base. `968c958`
replaces the staged version.

**Cause.** `has_common_base()` takes a common dropped program as the sign of two expansions that have their game as `--base`.

**Fix.** Open. The refusal is kept, because the alternative erases another product's staged version.

**Cost.** None.

**Tests.** The case, which is expected to fail.
