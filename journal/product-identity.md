# Which version may delete which files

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
- An inference from the files is symmetric, needs the same programs and half of the bytes of both, and so has a bound: it deletes no program, and at most half of a
  product. A game that only adds paths to a patch is told from a successor by the order of the numbers.
- Without any record, the retired paths of an index are not deleted if they include a program and the version changes none.

## Rejected

| Option | Why not |
|---|---|
| No inference at all | Versions without `--base` that share nearly all paths would displace every changed file at each update |
| A signed product name | Versions that are already published have none, and a publisher who gives one can as well give `--base` or a channel, which are signed statements already |
| Asking the network which names are channels, or which has the installed index | It fails for unpublished versions, and does not tell two channels of one product from those of two |
| Half of the bytes and most paths only | Existing tests failed: a version that only removes files, and one that respells most paths. Those now have their own conditions |

## What remains

- `version_without_base_keeps_stale_file`: `app/1` and `app/2` with a common readme equal `dlc/1001` and `dlc/1002` with a common license, up to renaming. Any rule
  that deletes in one deletes in the other, so the files stay, and the fetch warns.
- A numbered expansion with its numbered game as `--base` (`apps/441` from `apps/440`) is the publisher's statement of a new version.
- If 968c958 has merged a product with one that has no number (`1.0` and `moon`), the second name looks like a channel. The next update by a channel deletes the
  installed one of the two once more, as that release does, and they are separate afterwards.

**Cost.** More versions without `--base` and without a channel are installed side by side: those with other programs, with less than half of the bytes in common, or
with an unchanged program and at most three quarters of the paths. After 968c958, the first rollback by name needs `--base` or such an overlap. Each name is stored twice.

**Tests.** `ProductIdentityTest`, `UnconfirmedRecordTest`, and the cases that link here.
