# A directory of another product blocked a rollback

Case `versions_without_program_block_rollback`, found by a model developer reading the product rules.

**Symptom.** Two versions were side by side, and the second had displaced the file `config` with a directory. Each fetch of the first exited 6.

**Cause.** A file could replace only a directory whose entries were obsolete.

**Fix.** If the product's installed version has the file too, it displaces the other product's unmodified entries. A first installation is still refused, and the message
now says that the entry is another product's, because an expansion's file `data` must not move a game's whole directory away.

**Cost.** None. The other files of the second version stay, as they do for any product.

**Tests.** The case, which failed before the fix.
