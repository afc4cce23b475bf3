# A swapped directory redirects a commit

`swapped_directory_redirects_commit` was a documented limit, which an independent model reviewer listed as a bug. A process replaces a directory of the output with
a link while a rename waits. The new file then appears in the link's target, and the commit exits 6.

**Cause.** Every step checks a path and then uses it by name.

**Fix.** `FileSystem::confine_changes()` returns a file system for one output. For each change in a subdirectory, it opens the directories from the root without
following a link, except the plan's moved directories, and names the entry through `/proc/thread-self/fd`. The commit, its rollback, staged files, probes and sweeps use it.

- A first review gave up because `FileSystem` has only paths. A second instance with the same interface needed no change of its callers' logic.
- `openat2(RESOLVE_NO_SYMLINKS)` cannot exempt single links. The `*at` calls would have needed a second form of each operation.
- Lookups still use plain paths. A wrong answer from one can fail the commit, but every change is confined.

**What remains.** A change can reach the directory that was moved away, because its descriptor follows it. The output's own path and the state directory are trusted.
A link that replaces an installed directory before the fetch is a moved directory, which the manual promises to follow. So root must still not fetch into another
user's directory. Windows and processes without `/proc` are not confined.

**Cost.** One `open` for each directory level of a changed file, and up to 3 more descriptors for each thread. A commit of 10,000 files at depth 3 took 3.6 to 4.0 s, and 2.7 to 4.2 s before
(real processes, a loaded VM, 3 alternating runs).

**Tests.** The case, and `PosixFileSystemTest.ConfinedChangesFollowOnlyTheListedLinks`.
