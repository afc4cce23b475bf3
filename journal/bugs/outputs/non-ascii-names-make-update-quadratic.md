# Names outside ASCII made an update quadratic

`non_ascii_names_make_update_quadratic`, found by an independent model tester (a review of the fixes). 3,000 Japanese file names in each of two
products took over 10 s.

**Cause.** The first fix of [other-spelling-deletes-file-of-other-product.md](other-spelling-deletes-file-of-other-product.md) inspected every similar
path of the other product for each obsolete one.

**Fix.** Each is inspected once, and found again by its size and modification time.

**Cost.** None measured; no format or protocol changes.

**Test.** `DurabilityTest.SimilarPathOfAnotherProductIsInspectedOnce` counts the calls, whereas the script measured wall time.
