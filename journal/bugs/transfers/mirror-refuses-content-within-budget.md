# A mirror refuses a content that fits its budget

Found by an independent model tester, on real processes. It is open.

**Symptom.** A mirror with `budget=300kB` reports an exhausted budget for a content of 10 kB, and the fetch exits 3. A router with that budget delivers it.

**Cause.** `MirrorPath::check_budget` counts each generation as 256 KiB, and exhausts the budget if no such generation fits.

**Test.** The case `mirror_refuses_content_within_budget`, which is expected to fail, and passes with `CONTROL=1`.
