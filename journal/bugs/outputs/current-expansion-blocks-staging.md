# An expansion that was up to date blocked `--stage`

Case `current_expansion_blocks_staging`, from a lead of an independent model tester (a review of the fixes).

**Symptom.** A launcher that stages each product in turn got exit 6 for the game's update.

**Cause.** The refusal that protects the staged version of another product also protected a plan without changes.

**Fix.** Such a plan is replaced.

**Cost.** None.

**Tests.** The case.
