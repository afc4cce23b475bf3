# A token for one version makes an update keep dropped files

Found by an independent model tester, on real processes. It is open.

**Symptom.** Another downloader has installed 1.0, and the token covers only 2.0. Without any fault, the update exits 0 and keeps the dropped files, with a warning that blames the publisher. A later fetch with a token for both versions does not remove them. Through a mirror, this happens from two versions back.

**Cause.** From the code, the router refuses the index of 1.0 with a Nack, and `FetchJob::check_optional_requests` gives it up after 2 s. `AdoptionSearch` takes a missing index for a version that does not match.

**Test.** The case `token_for_one_version_keeps_dropped_files`, which is expected to fail, and passes with `CONTROL=1`.
