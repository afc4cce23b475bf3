# `publish` warned of a rollback delta that it had stored

An independent model tester (versions) found it. The case is `unconnected_origins_warn_of_stored_rollback_delta`.

While the origins reached each other only through the publisher, `publish --base` warned that the rollback had no delta. After the upload, it lists the base to see whether that was unpublished meanwhile.
The upload's sessions had closed by then, so no read quorum confirmed the listing, and that error counted as a failed upload.

If that listing is unavailable, the publisher now reads the base's records from a majority of the origins itself. Ignoring the error would have let the delta outlive its base.
The cost is one more lookup after a failed listing. The case is the test.
