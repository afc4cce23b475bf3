# A copied installation kept the files of a base with a padded number

Case `copied_output_keeps_files_of_padded_base`, found by an independent model tester (a review of the fixes to outputs).

**Symptom.** An update from `26.09` to `26.10` that 3e2d03f had published kept the old archives in a copied installation, with a warning.

**Cause.** A regression of [the search for the names of bases](expansion-of-earlier-publisher-deletes-copied-game.md), which tried `26.9` but not `26.09`.

**Fix.** It tries both spellings where the lower number has fewer digits.

**Cost.** Up to four more lookups for each such field.

**Tests.** The case, and `PrecedingNamesLowerEachFieldOfTheVersionNumber`.
