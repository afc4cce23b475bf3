# An update on exFAT deleted another product's file

`other_spelling_deletes_file_of_other_product`, found by an independent model tester (updates). The game listed `Data/Shared.dll`, and an expansion
dropped `data/shared.dll`.

**Cause.** The paths of other products were compared bytewise.

**Fix.** An obsolete path stays if another product lists one that differs at most in case or in characters outside ASCII, that path exists, and the
directories do not list both spellings. The file system thus decides, and the client needs no Unicode tables.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/other_spelling_deletes_file_of_other_product.py`.
