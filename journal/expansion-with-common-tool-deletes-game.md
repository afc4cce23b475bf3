# A common executable lets an expansion delete its game

Case `expansion_with_common_tool_deletes_game`, found while fixing `windows_expansion_with_license_directory_deletes_game`.

**Symptom.** `apps/441` deletes `apps/440` on ext4. Both ship one executable; one has the file `LICENSE`, and the other the directory `license`.
`968c958` deletes the game too.

**Cause.** `find_replaced_product()` takes a common executable and a path conflict as evidence, and then compares paths without case on every file system.

**Fix.** Open. Ignoring case only where the output's file system does is untried.

**Tests.** The case, which is expected to fail. It passes with `CONTROL=1`.
