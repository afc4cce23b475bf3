# The unpublish of a released file retained the rollback delta of another file

An independent model tester (review of the fixes) found this regression of [the fix for shared deltas](cancelled-name-removes-embargoed-rollback.md). The case is `unpublish_retains_delta_of_other_file`.

**Symptom.** One file had two names under embargo, and another file with the same base a third. After the release and the unpublish of the first name, the delta of the third survived its cancellation.

**Cause.** The unpublish cannot read the file that it has withdrawn, so it retained the deltas of every embargoed version to that base.

**Fix.** The publish of the second name knows that it replaces a delta, and marks it as shared, by the timestamp plus 2. The unpublish retains only those.

**Cost.** One more vote in that publish, and one read fewer in most unpublishes. If the other file has two names under embargo too, its delta can still stay until the unpublish of the base.

**Test.** The case.
