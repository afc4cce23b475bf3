# A full volume cost a router's stored records

Found by an independent model tester.

**Symptom.** After a volume had been full for 4 s, a restart during an outage of the origins resolved no name.

**Cause.** The revision counted as written before the write. A failed write removes the file, and only the next change of the catalog wrote it again.

**Fix.** A failed write is repeated every 5 s.

**Tests.** `DiskCacheTest.RepeatsAFailedWriteOfTheRecords` and `full_disk_loses_stored_records`.
