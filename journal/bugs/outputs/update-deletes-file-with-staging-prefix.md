# A fetch deleted a published file named `.rankcast-staging-*`

`update_deletes_file_with_staging_prefix`, found by an independent model tester (clients and connectors). The file was in a subdirectory on another
volume.

**Cause.** `publish` reserved the prefix only in the root, and the cleanup deleted every name with it.

**Fix.** `publish` refuses the prefix in any directory. For existing versions, the cleanup deletes only names of the forms that a fetch creates.

**Cost.** Such a build must rename its file.

**Test.** `tests/e2e/cases/outputs/update_deletes_file_with_staging_prefix.py`.
