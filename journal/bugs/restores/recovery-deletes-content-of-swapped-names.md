# The recovery deletes the content of one of two swapped names

Found by an independent model tester. Test: the case `recovery_deletes_content_of_swapped_names`.

**Symptom.** Both were listed as `imported`, and one had no copy.

**Cause.** The order of the records protected contents, and a cycle has no order.

**Fix.** An origin defers every removal until the recovery has ended. That deleted the ordering.
