# Changes of other names starved the copy of `mirror`

Found by an independent model tester.

**Symptom.** With a small publish every 6 s, 30 MB over 20 Mbit/s were not exported after 80 s. It was a regression of [planning again during a copy](../../mirror-runs.md).

**Cause.** Each new plan cancelled the copy, and discarded its partial objects.

**Fix.** The generations of a cancelled copy stay in memory, and the next one requests only the others. Written objects count also if their fetch fails.

**Tests.** `test_copy_resumes_within_an_object_after_each_change`.
