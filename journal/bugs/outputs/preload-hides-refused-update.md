# A preload or an estimate exits 0 for an update that would be refused

A lead of an independent model tester (clients), with the check `preload_hides_refused_update`. It was judged to be no bug.

**Observation.** If a file of the player is in the way of a version, `--preload` and `--estimate` exit 0 with a warning, and the installation exits 6.

**Decision.** The manual promises that a preload stores what the update needs and fails for a lack of space, and that an estimate changes nothing and shows two sizes. Both do that. The
refusals that it lists are those of a fetch that changes files, and `--stage` has them too. The player can move the file before the release, and the preload is then used in full, which the
check shows. Exit 6 would cost that player the preload, and would depend on the embargo, under which the client cannot read the paths.

**Limit.** The warning comes from the plan of the changes. It omits what only a probe shows, such as a directory that is not writable, and a single file has no such plan. The manual had
claimed it for any path, and now says when it appears.
