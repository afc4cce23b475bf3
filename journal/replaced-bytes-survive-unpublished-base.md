# Replaced bytes survive the unpublish of their base

A model reviewer listed this documented limit as a bug. The case `replaced_bytes_survive_unpublished_base` is an expected failure; this bug is open.

Version 1.1 replaces the 2 kB of a configuration file, and 1.0 is unpublished. Both origins keep the old bytes, and each new installation of 1.1 downloads them, because they share a generation with data that it reuses.
Only a deleted file gets its neighbors packed anew.

We tried to treat each changed file as deleted, and the case passed. These are the uploads of a version of 100 MB in 200 files, on real processes, with 100 bytes changed in some of the files:

| Changed files | Now | Without old bytes | The same under embargo |
|---|---|---|---|
| 1 | 0.27 MB | 4.2 MB | 100 MB |
| 10 | 0.53 MB | 27.5 MB | 100 MB |
| 40 | 1.06 MB | 93.9 MB | 100 MB |

A version under embargo lists all of its base's data or none, so any edit makes it upload everything. Nine tests failed, among them those that bound the upload of an edit, and the promise that a version reuses its base's data would be void.
The attempt also gave no guarantee. A delta stores the differences of an approximate copy, so whoever has the new version can still compute a password that was replaced inside a file. Only deltas of exact copies prevent that,
and those would enlarge the update of each program for every console. We therefore undid it. To erase such bytes, publish the successor without `--base`.

A related limit also remains. An `unpublish` that loses the origins after its vote exits 0 with a warning, and the aliases and deltas stay until the next `unpublish` of any name. An origin cannot remove them itself:
it signs no record, and the aliases of a withdrawn name look like those of its next publish, which precede the vote. [withdrawn-bases.md](withdrawn-bases.md) explains the exit code.
