# An outage of the origins makes an update keep dropped files

Found by an independent model tester, on real processes. It is open.

**Symptom.** Another downloader has installed 1.0. A router without origins has cached 2.0, and answers every lookup. The update exits 0 after 2 s and keeps the dropped files of 1.0, also beside a current mirror. Later fetches do not remove them. In the same state, a rollback took 30 MB from the mirror instead of 0.15 MB.

**Cause.** `FetchJob::check_optional_requests` gives up an optional generation 2 s after a Nack, which is before the mirror starts at 3 s. `AdoptionSearch` takes a missing waypoint record or index for a version that does not match. From the code, `EarlierRecordSearch::fetch_file_table` does the same.

**Test.** The case `origin_outage_keeps_dropped_files`, which is expected to fail, and passes with `CONTROL=1`.
