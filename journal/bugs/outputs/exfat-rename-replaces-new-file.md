# A rename on FUSE exFAT replaces a user's new file 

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
each kill, so it was not adopted.

**Fix.** On such a driver, the commit copies the file into one from `O_EXCL`, syncs it, and removes the source. It writes with `O_APPEND`, so it overwrites nothing that another program writes
meanwhile. That program's file can then end with bytes of the copy; it is displaced, and the copy is repeated. A first installation still renames, because its root is private.

**Cost.** The commit of one file of 100 MB and 100 small ones on exfat-fuse took 1.2, 1.1 and 1.1 s, and takes 2.7, 2.8 and 2.4 s (loaded machine). A copy has a new modification time,
so the commit hashes it. After a kill, the recovery displaces a partial copy. If the volume cannot hold the copy, the commit renames as before, and the window remains.

**Tests.** The case, and `exfat_copy_overwrites_concurrent_write`, whose user does not check the path first.

**Also rejected, without a run.** Renaming the parent directory to a private name for the two calls would make the user's creation fail instead of losing it. A process
whose working directory it is could still create the file, and the parent is often the output itself.
