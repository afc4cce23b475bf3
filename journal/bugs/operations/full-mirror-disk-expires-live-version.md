# A version that did not fit stopped the records of the live one

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** On a mirror's disk without room for `/game/10`, no run renewed the records of its base `/game/9` and of `/game/stable`, so they would
have expired. A hotfix of 1 kB was not exported either, although 3 MB were free.

**Cause.** The rollback delta of the new version is a content of its base, and a version got records only when all its contents were complete. The
temporary file of the failed write also kept the disk full for the rest of the run.

**Fix.** A record needs only the version's own content, its aliases, and the content that it names. All such records are written before the first
copy. A failed write removes its temporary file.

**Cost.** A console that rolls back before the delta is copied downloads more.

**Tests.** `test_version_that_cannot_be_copied_does_not_stop_the_records_of_its_base`.
