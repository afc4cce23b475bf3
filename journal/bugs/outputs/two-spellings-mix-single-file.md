# Two spellings of a single file mixed two versions

`two_spellings_mix_single_file`, found by the model that fixed [the same fault for directories](concurrent-directory-fetches-without-locks.md), when it looked
for it elsewhere. On FUSE exFAT, fetches to `game.pak` and `Game.pak` wrote one staging file. One exited 0, and the other went on writing to its output.

**Cause.** Each spelling has its own inode in the kernel, and so its own lock.

**Fix.** On FAT, exFAT and NTFS, a fetch also creates a claim beside the output, and yields to that of a running process. It looks the other claim up
under its own spelling, so the file system decides which names are equal.

**Cost.** One file and one directory listing for each fetch there. After a kill, the empty file stays until the next fetch of that output.

**Test.** `tests/e2e/cases/outputs/two_spellings_mix_single_file.py`.
