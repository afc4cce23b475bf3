# A rename on FUSE exFAT replaces a user's new file (open)

Case `exfat_rename_replaces_new_file`, the rest of [fuse-rename-replaces-new-file.md](fuse-rename-replaces-new-file.md).

**Symptom.** A file that a user creates at a path of the new version, between the commit's `lstat` and its `rename`, is replaced.

**Cause.** The driver has no operation that gives an existing file a name only if that name is free. Each candidate was tried on exfat-fuse:

| Attempt | Result |
|---|---|
| `RENAME_NOREPLACE`, `RENAME_EXCHANGE` | `EINVAL` |
| `link` | `EPERM` |
| `O_TMPFILE` | `EOPNOTSUPP` |
| Reserve the name with `mkdir` | A file cannot replace it: `EISDIR` |
| Reserve it with `O_EXCL`, keep that file open, and read it after the rename | A plain write survives as `.fuse_hidden`, but only until the descriptor closes, so a kill loses it. A save by temporary file and rename is lost |

The placeholder would make this case pass, because the case creates its file only at a free path. It would still lose the user's bytes, and leave an empty file after
each kill, so it was not adopted. Copying the staged bytes into a file from `O_EXCL` replaces nothing, but overwrites a concurrent write, and writes each update twice.

**Not fixed.** The window is the time between two system calls. ntfs-3g has hard links, and is not affected.

**Tests.** The case, which is expected to fail.

**Also rejected, without a run.** Renaming the parent directory to a private name for the two calls would make the user's creation fail instead of losing it. A process
whose working directory it is could still create the file, and the parent is often the output itself.
