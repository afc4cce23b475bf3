# A link of an earlier release's interrupted commit redirected a rollback

Cases `interrupted_earlier_link_redirects_rollback` and `interrupted_earlier_dangling_link_blocks_rollback`, found by an independent model tester (review of the fixes).

**Symptom.** `3e2d03f` was killed after it had replaced a directory with a link. The fetch of the previous version exited 0, kept the link, and wrote that directory's files into its target.
A dangling link, or a link to a directory, in a directory that had replaced a file made the rollback exit 6.

**Cause.** State format 1 records no types for the interrupted version, so each link counted as a directory that the player had moved.

**Fix.** The list `installed` has more information than its paths: those of the interrupted version come first, the obsolete ones follow, and both series are sorted. A link at a path of
the first series is published, and is displaced, in these cases:

- Its target is the root or another path of that series. A player does not move a directory there.
- The series has no path below it, and the obsolete one has.
- Neither has one, no record has a directory there, and it leads to no directory or is below a file of the requested version.

**Rejected.** "A moved directory still has its recorded files" fails for the likeliest link: a version renames `audio` to `sound`, and leaves a link for old mods. "No path below it" alone
would cut off an empty directory for saves. The times of the link do not separate the killed commit from a player who moves a directory afterwards.

**Cost.** The repair reads the status of each listed path once more. If all obsolete paths sort after the last path of the version, the list is that of an update which drops nothing, byte for
byte. A link out of the output then still counts as a moved directory, as it does in place of an empty directory. A moved directory that the interrupted version has emptied is displaced,
with a warning; `3e2d03f` itself deletes such a link.

**Tests.** Both cases, `interrupted_earlier_commit_mixes_links` and `Format1LeftoversTest`.
