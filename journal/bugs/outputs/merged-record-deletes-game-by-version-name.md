# A merged record still deleted the game in a fetch by version name

`merged_record_deletes_game_by_version_name`, found by an independent model tester (a review of the fixes). After release 968c958 had merged a game
and its expansion, a fetch of `442/1.0` or `442/beta` deleted the game.

**Cause.** Only the requested channel was compared with the record's other channels.

**Fix.** A recorded channel also counts if the version's name is under the channel's parent, as `442/1.0` is for `442/stable`.

**Cost.** Such a fetch needs common paths. Versions whose names are under another prefix still match by name.

**Test.** `tests/e2e/cases/outputs/merged_record_deletes_game_by_version_name.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
