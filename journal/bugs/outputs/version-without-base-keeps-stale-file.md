# A version without `--base` and a channel keeps a stale file (open)

Release 0.5.0 fixes this with [component statements](../../component-statements.md), and the case passes with them. The rest describes release 0.4.0.

Case `version_without_base_keeps_stale_file`, found by an independent model tester (updates).

**Symptom.** `app/2` is installed beside `app/1`, with a warning, if the two share only a readme.

**Cause.** Nothing that the publisher has signed connects them, and two numbered expansions with a common license have the same shape.

**Not fixed.** A rule that deletes here deletes an expansion there. The publisher's tool has no more evidence than the console, so no signed field can decide; see [product-identity.md](../../product-identity.md#what-remains).

**Tests.** The case, which is expected to fail. `ProductIdentityTest.NumberedExpansionsKeepTheirFiles` has the expansions.
