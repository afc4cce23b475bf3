# An expansion deleted its base in a copied installation

Case `expansion_deletes_base_in_copied_output`, found by a model developer reading the product rules.

**Symptom.** Without `OUTPUT.rankcast`, an expansion that has its game as `--base` and changes the game's program deletes the game's other files.

**Cause.** Without a record, the retired paths of the index stand in for the installed version, as the manual promises for updates. The index does not
name its base.

**Fix.** The `bases` records name each base. The dropped files stay if a base that is not numbered like the version accounts for a third of the present bytes,
or if its numbered name differs in a word.
The first attempt, which remains, kept them only if the expansion changes no program.
See [product-identity.md](../../product-identity.md#the-chain-of-bases).

**Cost.** An update with unnumbered names that drops that much of a copied installation keeps those files, with a warning.

**Tests.** The case.
