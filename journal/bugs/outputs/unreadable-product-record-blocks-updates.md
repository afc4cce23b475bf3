# One unreadable block in `products` failed every update

`unreadable_product_record_blocks_updates`, found by an independent model tester (updates). Btrfs returned EIO for a flipped bit.

**Cause.** A wrong checksum counted as damage, but a read error as fatal.

**Fix.** An unreadable state file counts as damaged; see
[damaged-product-record-keeps-obsolete-files.md](damaged-product-record-keeps-obsolete-files.md). An unreadable channel record stays an error, because
a fetch without it could go back a version.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/unreadable_product_record_blocks_updates.py`.
