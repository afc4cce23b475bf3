# Signed component statements

This replaces the rules of [product-identity.md](product-identity.md).

## Problem

An update must know which installed files it replaces. Release 0.4.0 inferred that from names, `--base` and file overlap: 57 predicates, 1,800 lines and 1,200 words of
manual. Nine expected failures remained, and four of them deleted another product's files. Some inputs are undecidable: `1.0-hd` and `1.0-hotfix` can have the same base,
names of the same shape and the same overlap. Deletions also depended on the network, because the fetch looked up guessed names.

## Where the statement is

| Option | Result |
|---|---|
| A field of the manifest | Released consoles refuse the manifest |
| A separate record beside the version | Needs a lookup, so the deletions depend on its availability again |
| A field of the index | Released parsers demand the end of the index |
| **A block before the footer's extension** | The content hash covers it, every fetch has that generation anyway, and 0.2.0 to 0.4.0 do not look there |

The block is not encrypted. A preload under embargo needs the component to select its store, and the labels reveal no more than the name does. An adopted version's
table hash lets somebody confirm a guess of all its files.

## The rule

`replaces_version()` has 10 lines. Three choices were open.

- **A channel counts if either version lacks a statement**, not only if both do. Otherwise a studio that forgets `--adopt` at its first statement leaves every player with
  stale and displaced files. The risk is the same as between two versions without statements: a channel that is moved to another product.
- **A record of an earlier release counts only with proof.** Its names can be inherited guesses, so trusting them would repeat a deletion once more. Ignoring them would break the
  next update of every installed console. The record is therefore compared with the file table of the channel's saved earlier target. That costs one download of its index (211 slices in the upgrade test), also after a preload. If it is unavailable, files stay.
  The first draft forgot that those releases also install versions *with* a statement, and record none; the cases with earlier programs showed it. The cached index, or a recorded name, now proves the component.
- **A record does not keep the component after a rollback to a version without a statement.** That would remove a few more stale files, but needed two more conditions.

## Order of versions

A channel of preloads must not undo a hotfix. The first design had a version number, the base's plus one. It fails in a common week: 2.1 is published under embargo on 2.0 and gets 2, and the hotfixes
2.0.1 and 2.0.2 get 2 and 3, so 2.1 would be refused at its release. Timestamps fail in the same way. The statement lists its predecessors instead, which is a partial order of facts. It misses only
a hotfix with neither `--base` nor `--adopt`.

## Copies

Without records, no rule can both delete a game's dropped file and keep the same file of an expansion. The retired paths of the index were such a guess. The records are now copied into the output.
That file exists only once a statement is installed, so the output of an unchanged pipeline still equals its source. It was first written in place, on the assumption that a recovery repeats the write. A fetch that changes no file
has no log, and the model test lost the records at seed 346; the file is now replaced by a rename.

Adoption of another downloader's files runs after the scan, on its hashes, so it reads no file twice. The first draft kept the adopted record in memory. A killed update
would then have left a mixed directory that matches no version, so it is written before the plan.

## Overrides

| Option | Result |
|---|---|
| Download the overridden file again at the uninstall | No uninstall offline, and none after the unpublish of the version |
| Rename overridden entries inside the tree | Deltas address entries and pieces by their order |
| A store by component and path | A staged update would change it before its commit |
| **A store by content hash** | Writing to it is never wrong, so it needs no log. The commit only gets another list of entries |

The cost is one copy of a file when it is first overridden or restored. The store is inside the output, so that copies have it.

The overlay is computed at the commit, not with the plan, because other components can be committed in between. Staged names include the component, since an override often has the size of the original.

A staged version can find one of its files in another component, which then drops it. The first fix kept such a file for the staged version; the model test found it stale, at seed 21, once
that version was superseded. A staged version now copies those files.

## Tests

`component_model_test.cpp` runs 40 steps for each seed over five components, with numbered names, bases of other components and common programs. 1,500 seeds pass (simulated disks): 22,456 fetches, 7,581 killed
fetches, 2,666 uninstalls, 3,428 copies and 4,150 commits of staged versions, 1,009 of them with several components. It replaces 34 unit tests and 61 cases that each pinned one rule of the inference.

On release 0.4.0, the same test without statements, uninstalls, staging and overrides, and with a channel for every fetch, fails for 40 of 40 seeds, 36 times with a missing or wrong file. Without copies too, it fails for 38.

## Review

A model that had not written the code found these with the real programs. The model test had missed them because its player never removes a file or restores a backup, and it has no record of an earlier release.

| Fault | Cause | Fix |
|---|---|---|
| `uninstall` of a record of 0.4.0 also deleted another component | The rule for that release's commit logs replaces each record whose names it includes, and its names are guesses | Exit 7 until a fetch has identified the record |
| After a backup was restored in place, an update deleted a file of another component and kept a stale one | The later `products` won over the backup's `.rankcast-components` | The copy wins for its components. Ignoring `products` would lose the later components of a backup that is copied over them. The old rule stays while any record is from an earlier release, which does not update the copy |
| With a pack's file deleted, or the output emptied, `fetch` and `verify` of the game exited 0 without that file | Both read only the store | `verify` reports it, and `fetch` installs the game's file. Exit 7 was the alternative, but a launcher repairs the game first |
| `uninstall` of a pack exited 0 and left its file in a game of 0.4.0 | The game's file had been displaced, not overridden | Exit 7, with the name to fetch |
| `installed` showed `/game/9` for `/game/10` of 0.4.0 | It took the last name in byte order | It shows all names |
| `--exclude` with `a,b`, an absolute path or `//` published the files silently | They match nothing | A warning, or exit 2 if no path can match |

## Cost

Real processes on two shared cores, over loopback; 20,000 small files and one of 100 MB; three alternating runs.

| Command | 0.4.0 | With statements |
|---|---|---|
| Fetch of the installed version | 0.60 to 0.64 s | 0.48 to 0.58 s |
| Update of one small file | 0.69 to 0.91 s | 0.69 to 0.75 s |
| Its rollback | 0.71 to 0.72 s | 0.62 to 0.79 s |
| Override of the 100 MB file | | 0.33 to 0.36 s |
| `uninstall`, which restores it | | 0.26 to 0.35 s |
| `installed` | | 0.03 s |

## Open

- A commit of several components is atomic for each, not for all.
- Two commands cannot preload into one output at once, so only one can wait with `--preload --wait`.
- Paths that differ only in case, and links, are displaced instead of overridden.
- `--estimate` and `--preload` omit the copies into and out of the store; the fetch counts them before its download.

## Rules for rare cases

Just before the commit, the plan is fitted to the other components, which can have changed since it was staged. An overridden file moves to
`OUTPUT/.rankcast-overridden/HASH`, and a file that returns is copied from there to a staged file. The log then has both the entries to commit and the index to record.

If the supplier's file is missing, `verify` of an overridden component reports that, and its `fetch` installs its own file until the supplier is fetched.
If a backup is restored beside a later `OUTPUT.rankcast`, the components that were added since stay listed until they are uninstalled.
