# A damaged `products` left the files of the installed version

`damaged_product_record_keeps_obsolete_files`, found by an independent model tester (updates). A rollback exited 0 and kept a plug-in for good.

**Cause.** A damaged record counted as none.

**Fix.** `products-copy` replaces it. An installation of an earlier release has no copy, so its cached indexes serve as records without names.

**Cost.** A second write of the record in each commit. Earlier releases ignore the copy.

**Test.** `tests/e2e/cases/outputs/damaged_product_record_keeps_obsolete_files.py`.
