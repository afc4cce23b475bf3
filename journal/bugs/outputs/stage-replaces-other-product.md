# `--stage` and `--preload` erased those of another product

`stage_replaces_other_product`, found by an independent model tester (updates). The manual listed that as a limit.

**Cause.** An output has one staged version and one preload.

**Fix.** The second command exits 6. A staged version is compared by the rules for products. Under embargo, a preload has only names: it is replaced
by the same channel, by a name with the same parent or numbered alike, or once it is withdrawn.

**Cost.** A launcher must install or discard one product before it prepares the next. Sibling names still replace each other in a preload.

**Test.** `tests/e2e/cases/outputs/stage_replaces_other_product.py`.
