# A swapped directory redirects a commit (open)

`swapped_directory_redirects_commit` was a documented limit, which an independent model reviewer listed as a bug. A process replaces a directory of the output with
a link while a rename waits. The new file then appears in the link's target, and the commit exits 6.

**Cause.** Every step checks a path and then uses it by name.

**Not fixed.** Each operation on the output and the state directory would have to be relative to a descriptor that was opened without following links, except those
of moved directories. `FileSystem` has only paths. Changing the renames alone would leave the same race in staging, probes, sweeps and mode changes. It matters only
if a user with fewer privileges than the fetch can write the output.

**Test.** `tests/e2e/cases/outputs/swapped_directory_redirects_commit.py` is expected to fail.
