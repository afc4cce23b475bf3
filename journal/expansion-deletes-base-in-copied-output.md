# An expansion deletes its base in a copied installation (open)

Case `expansion_deletes_base_in_copied_output`, found by a model developer reading the product rules.

**Symptom.** Without `OUTPUT.rankcast`, an expansion that has its game as `--base` and changes the game's program deletes the game's other files.

**Cause.** Without a record, the retired paths of the index stand in for the installed version, as the manual promises for updates. The index does not
name its base.

**Partly fixed.** The files stay if the expansion changes no program. With a changed one, its index equals that of an update which renames its
archives. A limit on the deleted bytes would keep the files of such updates, and not protect a small game. Comparing the names in the `bases` waypoint
record is untried; it would not cover unnumbered names or bases under embargo.

**Tests.** The case, which is expected to fail, and `ProductIdentityTest.ExpansionKeepsItsBaseInAnOutputWithoutRecords`.
