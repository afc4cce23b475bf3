# A common executable lets an expansion delete its game

Case `expansion_with_common_tool_deletes_game`, found while fixing `windows_expansion_with_license_directory_deletes_game`.

**Symptom.** `apps/441` deletes `apps/440` on ext4. Both ship one executable; one has the file `LICENSE`, and the other the directory `license`.
`968c958` deletes the game too.

**Cause.** `find_replaced_product()` takes a common executable and a path conflict as evidence, and then compares paths without case on every file system.

**Fix.** A file at a directory's path counts only with the same spelling, a changed program and half of the bytes; see [product-identity.md](../../product-identity.md), also for the cost.

**Tests.** The case, and `ProductIdentityTest.NumberedExpansionsKeepTheirFiles`.
