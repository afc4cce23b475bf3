# Staged versions stay where they are, and `commit` plans again

## Problem

An independent model tester found 17 faults around `fetch --stage` in release 0.5.0, two of which made `commit` downgrade a game or bring back an uninstalled pack. They had two causes.

1. `commit.staged` was both a staged version and the first phase of the commit log. Each command swapped "its" version into that slot, and later erased whatever the slot held.
   The swap was skipped for a version without a statement and after a failed commit, so the wrong version was erased.
2. `commit` ran the plan from the time of the staging. The overlay adapted a part of it to later changes, with rules of its own.

## Decision

A staged version is an index, a list of staged files and a source, and nothing changes it. The log is a separate file, which each commit writes anew.
`finish_commit` removes the staged versions that the installed or uninstalled version supersedes, so a recovery does that too. `commit` calls the planner of a fetch.

| Option | Result |
|---|---|
| More conditions in `select_staged_version` | Rejected: each of the faults needed another one |
| Move every version to `parked/N` once | It needs a migration with its own crash states, and 0.4.0 then finds no staged version |
| **Treat the state directory as one more directory of a staged version** | No migration. One staged version has the files that it had before. Chosen |
| Plan again with a full scan | It reads the whole game while the player waits |
| **Plan again with the times of the stored plan** | A kept or replaced file is read only if one of its times has changed. Chosen |

The file `names` of a parked version is gone: damage to it made a sweep delete the staged files. A sweep now reads the plans, and each plan has a copy.

## Several components

`commit` installed one component after the other, so an error left a new expansion beside the old game, and `recover` had nothing to do.

| Option | Result |
|---|---|
| One plan and one log for all components | It rolls back as a whole. But the planner, the table of shared paths, the staged names and the record all take one version, and the log needs a format that 0.5.0 cannot recover. Not built |
| Merge the plans only if they share no path | It omits the overriding packs, which depend most on their game |
| **Check all, and then roll forward** | Chosen |

Each component is planned and its staged files are hashed before the first change, so a damaged or edited file changes nothing. The last phase of the first component, which the log protects, marks the others as due.
A recovery commits them. If one can no longer be committed, `recover` exits 7 until a fetch or a `discard`; before, it exited 0 with the mixed components.
Between two components, the output has no marker, so a launcher that only looks for that file still sees them mixed. `recover` and `is_update_in_progress` do not.

## What went wrong on the way

- The first version probed the directories again at each commit. A kill then left a probe file in the output, which the exFAT and NTFS recovery tests found. The commit now keeps the stored locations
  if its changes are the same. After a power loss, an unsynced probe could also keep an obsolete directory; the commit now syncs its locations.
- The new call sequence moved the faults of `RandomUpdateTest` onto the sync of `.rankcast-components`, whose error was ignored. After a power loss, the old copy then stood for a restored backup. That error now fails the commit.
- A new plan can need a file whose only copy is in `.rankcast-overridden`: a kept file whose priority has risen, or one that a failed commit has moved there. The commit stages it from there.

## Cost

One more `lstat` for each entry at the commit, and one parse of each staged plan for each sweep. After a downgrade to 0.5.0 with several staged components, `commit` installs the first and exits 6, and a fetch repairs the rest.

`StagingModelTest` runs stages, fetches, uninstalls and failed or killed commits against a model.
