# `commit` installed a withdrawn build after a cancelled fetch

Case `unfinished_fetch_keeps_republished_staged_version`, found by an independent model tester (clients and libraries).

**Symptom.** A build was staged, unpublished, and replaced under its name. A fetch that saw the replacement was cancelled, and `commit` installed the
withdrawn build.

**Cause.** A regression: a staged version now survives the download of another, and only a successful fetch compared the two.

**Fix.** Every fetch that ends compares the newest record with the staged version, also under embargo. An unfinished one removes only the records of
the staging, so that its own download resumes.

An independent model tester (review of the fixes) then found `killed_fetch_keeps_republished_staged_version`: a SIGKILL or a power loss skips that
end. So the update of a directory also unstages a version that has its name and other pieces, under its lock and before its download.

A second review found `running_preload_keeps_republished_staged_version` and `killed_fetch_keeps_republished_staged_file`: preloads and single files
have no such step. Every fetch now compares a record with the staged version before its output begins. A periodic check was rejected, because it could
take the lock while the fetch's own disk thread asks for it. The step of a directory remains for a record that arrives while the fetch has that lock.

A third review found `stale_record_unstages_current_version`: the first record can come from a cut-off router, and be the withdrawn predecessor of
the staged build. The staging now records its sequence number, and only a higher one unstages it that early. A first attempt compared the
timestamps of the manifests, which `slow_publisher_clock_keeps_withdrawn_staged_build` defeated.

**Cost.** A router that has only an older record of the name can cost a console its staging, but not the staged files.

**Tests.** All these cases.
