# `--stage` erased another numbered expansion with a common file

`stage_replaces_expansion_with_common_file`, found by an independent model tester (a review of the fixes). An installation treats the two as separate
products.

**Cause.** `--stage` also accepted a merely similar product.

**Fix.** It uses only the rules of an installation.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/stage_replaces_expansion_with_common_file.py`.
