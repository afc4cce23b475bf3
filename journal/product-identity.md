# Which version may delete which files

[component-statements.md](component-statements.md) has replaced these rules in release 0.5.0.

Three reviews by independent model testers each found a new way in which an expansion deleted its game, and each fix added a rule. The cases that were still open
showed two causes.

1. **A record did not say how its names had got there.** Release 968c958 merged the names of every pair that a guess had matched, and a common name then counted as proof.
   The fixes guessed from the names which records were merged, and applied that guess to new records too. It deleted games where it missed a merge, and kept old files
   where it saw one that was none.
2. **Several rules were asymmetric, or counted what expansions share:** one tool, 1% of the bytes, or a `LICENSE` beside a `license/`. A match that deletes nothing,
   such as a game that covers an installed texture pack, still merges the names, and the pack's next fetch then deletes the game.

## Decision

- A fetch stores a *confirmation* for its name and channel. A confirmed name is always proof, so no guess about names applies to what this release has installed. The
  confirmation is one more string among the names, so the format is unchanged. It includes the total size of the files, because 968c958 copies unknown strings when
  it installs something else.
- An unconfirmed version name is no evidence, because `dlc/1001` and `dlc/1002` look like two versions. An unconfirmed channel counts unless the record has several
  series of names. A version that is installed beside such a record takes its own names out of it. By elimination, the remaining ones belong to the files, or the files
  are an old version of the product that has just left, whose new record protects what it needs.
- An inference from the files is symmetric, needs half of the bytes of both and the same programs or a changed one, and so has a bound: it deletes at most half of
  a product, and no program unless it changes another. Between placeholders with unrelated names, it passes on no confirmation. A game that only adds paths to a patch is told from a successor by the order of the numbers.
- Without any record, the retired paths of an index are not deleted if they include a program and the version changes none.

## Rejected

| Option | Why not |
|---|---|
| No inference at all | Versions without `--base` that share nearly all paths would displace every changed file at each update |
| A signed product name | Versions that are already published have none, and a publisher who gives one can as well give `--base` or a channel, which are signed statements already |
| Asking the network about every name of a record | It fails for unpublished versions, and does not tell two channels of one product from those of two |
| Half of the bytes and most paths only | Existing tests failed: a version that only removes files, and one that respells most paths. Those now have their own conditions |

## What a review of the first version found

An independent model tester found eight faults within 20 minutes, six of them regressions. Each has a case of this name.

| Case | Cause | Fix |
|---|---|---|
| `numbered_language_pack_deletes_game` | 1.1 "only added paths" to the pack `1.0-german`, which was the newest record | That rule comes last, and needs most paths for names with a suffix |
| `windows_expansion_with_uninstaller_deletes_game` | A common `.exe` file counted as an executable for `1.0-moon` | It counts only where it did before, and a dropped program needs a changed one |
| `placeholders_merge_expansions_for_good` | A match of equal paths confirmed both channels for all later versions | It passes on no confirmation between unrelated names |
| `merged_record_with_flat_names_keeps_deleting_game` | `game-7` and `moon-3` formed no series | They do. An unconfirmed channel that returns to a recorded name is also suspect |
| `build_number_detaches_channel_of_earlier_release`, `earlier_target_confirms_channel` | `1.0/100` and `1.1/120` look like two products | The channel's earlier target proves the record if it has the installed index, as for release 3e2d03f |
| `release_candidate_outranks_its_release`, `rollback_with_base_keeps_added_tool` | "The same programs" refused each version that adds a tool | A changed program suffices |
| `added_paths_detach_game_of_earlier_release` | The rule for a version that covers its predecessor was gone | It is back for records without a name, which no later fetch can request |

Fetches by name between branches of one product also left old files, which the promise check reports. In 2,700 pairs from that check's generator, with 40% of the
versions on a new branch, 13% were installed side by side. A changed program now suffices with any path that `--base` has recorded, unless the version has dropped
more bytes than it shares, as an expansion of a game has. That left 0.4% of 6,750 pairs (simulated with a model of the rules, before the third review below).

A second review found seven more.

| Case | Cause | Fix |
|---|---|---|
| `numbered_texture_pack_takes_large_update`, `numbered_patch_takes_next_version` | The newest matching record won, although the game matched too | The record with the most common and dropped paths wins. A tree without a program is no earlier version of one with a program |
| `expansion_with_base_deletes_texture_pack` | The dropped paths were those of the game, and a pack had some of them | They are no evidence if another installed product has more of them |
| `repeated_fetch_merges_placeholders` | A second fetch counted an unconfirmed channel as related | Only confirmed names count |
| `visit_to_beta_detaches_stable_channel` | The fix for placeholders also removed the confirmation of a real game's channel | It applies only to at most three files without a common program |
| `dropped_tool_detaches_build_with_base` | A dropped program needed a changed one | Most paths with mostly unchanged bytes suffice too |
| `windows_rollback_with_base_keeps_added_files` | A rollback to a version that was never installed needed unchanged bytes | Most paths and a changed program suffice too |

A third review found ten more. Each round of wider rules had produced a new deletion, so all but one of these fixes narrow them, and two stale-file cases stay open.

| Case | Cause | Fix |
|---|---|---|
| `hotfix_with_shorter_number_deletes_game` | The wider rule for rollbacks ignored the bytes | It needs half of them |
| `expansions_with_common_placeholder_delete_each_other` | The rule for branches needed no share of the bytes if both had dropped a path | It needs a third |
| `cumulative_patch_replaces_game`, `bundled_expansion_takes_game_update` | The number of common paths outranked `--base` | `--base` ranks first |
| `editor_with_base_deletes_game_program` | Mostly unchanged bytes allowed a dropped program without a common one | They need a common program |
| `equal_paths_merge_language_packs_for_good` | Four equal paths passed on a confirmation | That needs a common program |
| `game_as_base_detaches_expansion_update`, `extracted_campaign_detaches_game_update` | Another product has more of the dropped paths, which the version has only inherited | That does not count if the record has a dropped file, with its bytes, which the other product lacks. Ignoring all inherited paths would let two expansions of one game delete each other |
| `first_program_detaches_version_with_base` | A version without a program equals a pack that overwrites the game's files | [The chain of bases](#the-chain-of-bases) |
| `unchanged_program_detaches_branches` | Branches with an unchanged program equal two expansions with a common tool | The same |

A fourth review found three more deletions, and three more updates that keep old files. The pattern of the name now ranks before `--base`.
A fifth found five deletions, all of which 968c958 has too.

The bound of the first decision holds for the inferences from overlapping files alone. It does not cover the rules that also use numbers or `--base`.

## The chain of bases

Five reviews in a row had found deletions, and nine cases were open. All rules about `--base` had inferred it from the dropped paths in an index. Those do not say
which version had them: an expansion inherits its game's, and a version that only adds paths has none. But the statement itself was already published, for
other purposes. The plan of a version has the hash of each base, its list of ancestors has those of 16 more, and the `bases` record has their names.

| The publisher has stated | Cases, for example | Decision |
|---|---|---|
| One channel or name | `channel_numbered_like_versions_keeps_old_files` | One product |
| One is a base of the other, and only the number differs | `first_program_detaches_version_with_base`, `rollback_from_doubled_version_keeps_files` | One product |
| A common base that is numbered like both | `unchanged_program_detaches_branches`, `reverting_build_keeps_files_of_bad_build` | One product |
| A base with another name | `expansion_deletes_extracted_expansion`, `expansion_with_base_deletes_texture_pack` | The paths that it has passed on are weak evidence |
| A base, and a name with a suffix | `editor_with_base_deletes_game_program`, `release_candidate_outranks_its_release` | Ambiguous, so the files must agree too |
| Nothing | `numbered_expansions_delete_each_other` | Overlapping files |

A fetch now reads the hashes and stores them in its record, as one more string that 968c958 copies and that holds only for the same files. The cached index identifies
what an earlier release has installed. The names are fetched only if neither a channel nor a direct base decides. The rule "has some base" is gone,
but the inference from dropped paths remains, so there are more rules than before.

| Rejected | Why |
|---|---|
| A product ID from the publisher's tool, in an empty delta segment that 968c958 ignores | It does nothing for published versions, and the same command would give another content ID after an upgrade |
| A common base alone, whatever the files | `dlc/1` and `dlc/2` from a template `dlc/0` would delete each other, which they do not in 968c958. |
| A chain as negative evidence, instead of the dropped paths | It was built, and a review found five updates that kept old files. Chains also end at republished names, betas, their length limit and earlier releases |

A generator made 500 games of 4 versions, with branches and up to all archives renamed, and two expansions each. It fetched 4,000 random sequences of four names
in memory. With the first version of these rules, the sequences that kept old files fell from 92 to 4 for names such as `1.1`, from 296 to 40 for `build-8`, and from 338 to 305 for names with a suffix.
Those that lost files fell from 24 to 20. The ones examined were expansions that change a common tool, and have a name such as `1.0-dlc1` or overwrite half of their game.
Most paths and a changed program therefore no longer suffice between numbered names that differ in a word.

A review of that version found 16 faults, nine of them regressions, although the generator had shown no new cause of a deletion: it had no templates, republished names
or earlier releases. Eleven are fixed, mostly by restoring the earlier conditions beside the chain. A second review found three
more deletions in the wider conditions for branches and renamed programs, which now need most paths and half of the bytes, and four updates that keep old files.
Each of the remaining cases has its own file, and the README lists the open ones.

**Cost.** Each fetch of a version with a base reads its plan, which shares the last generations with the footer. Each name of a base costs a lookup and a request,
for at most 32 bases, also after a preload. The first version downloaded the plan where a stored preload of 3e2d03f lacked it, which a test forbids; it now does without. Another test showed that it fetched names which could decide nothing. No format version changes.

## What remains

- `version_without_base_keeps_stale_file`: `app/1` and `app/2` with a common readme equal `dlc/1001` and `dlc/1002` with a common license, up to renaming. Any rule
  that deletes in one deletes in the other, so the files stay, and the fetch warns.
- A numbered expansion with its numbered game as `--base` (`apps/441` from `apps/440`) is the publisher's statement of a new version.
- So is `1.0-moon` with `1.0` as `--base`, if it changes the game's executable: it equals `1.0-hotfix`.
- If 968c958 has merged a game with an unnumbered expansion that changes its program, and the channel's earlier target is unpublished, the first fetch by that
  channel deletes the game once more, as that release does.
- [expansion-deletes-base-in-copied-output.md](bugs/outputs/expansion-deletes-base-in-copied-output.md), if the base has no numbered name and its files hold less than a third of the bytes.

**Cost.** More versions without `--base` and without a channel are installed side by side: those with other programs and no changed one, with less than half of the bytes in common, or
with an unchanged program and at most three quarters of the paths. After 968c958, the first rollback by name needs `--base` or such an overlap. Each name is stored twice. A suspect record costs one lookup and one index.

**Tests.** `ProductIdentityTest`, `UnconfirmedRecordTest`, and the cases that link here.
