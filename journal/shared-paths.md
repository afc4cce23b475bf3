# Shared paths and reconciled records

## Problem

Components gave wrong results with exit 0. Four predicates decided which component supplies a path, from the records alone, and disagreed on modes, links, spellings and missing statements.
The records themselves could describe files that a restored backup had removed. `ComponentModelTest` passed because its contested paths were plain files with one spelling, which nobody edited.

The extended model has modes, links, spellings, changing priorities, edits, deletions, versions without a statement, restored and copied-over backups and records of 0.4.0. It checks the files,
the records and `verify` after each step. Without the last kind of step, which was added later, it fails at `fe78e7ec` with its first seed.

## Decision

- `SharedPaths` ranks the entries of a path. Two spellings are one path if the directory stores both under one name, so no probe writes, and each directory can have its own rule.
- `plan_shared_paths()` looks at the path and applies one table. It changes nothing, so the fetch, the estimate, the preload and the uninstall all take their errors and sizes from it.
- `reconcile_records()` decides what a restored backup has, and the result is saved before the commit changes the evidence. Superseded versions become leftovers, whose files may be deleted.
- `EarlierRecordSearch` stores the real statement of a record of 0.4.0, under a prefix that 0.5.0 ignores. Its names stay unreliable, so the record keeps that flag.

## Options that were rejected

| Option | Why not |
|---|---|
| Leave unknown bytes at an overridden path | If the player deletes a pack's file, the game's stands in for it. Damage to that file then passes `verify` and the repair. The price is that a game update displaces an edit of the pack's file |
| Exit 7 whenever an update drops a path that it has displaced | An old version beside the game, which may be unpublished, would block each such update. The update copies the displaced file back instead |
| Store what a version without a statement displaces | `uninstall` documents exit 7 there |
| Fold case with Unicode tables | The client does not link utf8proc, and file systems fold differently |
| Hash the supplier's file in each command | It adds the size of all packs to each update of the game. A file with the supplier's stamp is left to that component's commands |
| Find the interrupted component of a moved output by hashing the others | An edited file looks the same. The marker names the version |

## What the model found in the new code

- A file that a staged version had in common with another component in another spelling was not staged, so the commit failed.
- A missing path reveals no alias, so one commit installed two spellings of it.
- A pack stayed recorded after a restore because of an equal file in another spelling, and because of an edited file that an uninstall had left. Presence now needs the size, or at a shared path the hash.
- A record of 0.4.0 that shared a path only in another spelling was not identified.

## Cost

A game of 10,100 files and 120 MB, and a pack that overrides 100 MB with 200 MB. Real processes on 3 cores of a loaded machine, alternating, in seconds:

| Command | `fe78e7ec` | Now |
|---|---|---|
| Install the pack | 1.28, 0.69, 0.88 | 0.84, 0.79, 1.14 |
| Update the game | 0.44, 0.39, 0.55 | 0.46, 0.43, 0.61 |
| Verify the game | 0.20, 0.20, 0.23 | 0.25, 0.19, 0.22 |
| Uninstall the pack | 0.98, 0.97, 1.03 | 0.44, 0.45, 0.48 |

The uninstall gains from hard links. Without them, as on exFAT and Windows, it still needs the space of the restored files, and on any volume a few blocks for its log.
Under embargo, the paths are unknown, so a preload cannot count the copies of overridden files.
