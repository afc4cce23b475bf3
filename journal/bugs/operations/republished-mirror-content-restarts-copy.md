# The copy of a republished base did not resume

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** After the unpublish and the republish of a base of 150 MB, each interrupted `mirror` started again at 0 of 150.2 MB.

**Cause.** The hole state changes only at the end of a copy, so the objects that an interrupted run had written still counted as incomplete.

**Fix.** A run first removes from the state the holes of the objects that do not exist.

**Cost.** An object that existed with holes is still copied again after an interruption.

**Tests.** `ContentExportTest.InterruptedCopyOfARepublishedContentResumes`.
