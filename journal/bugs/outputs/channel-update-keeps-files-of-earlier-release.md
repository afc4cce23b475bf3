# An update by the same channel kept the files that release 3e2d03f had installed

`channel_update_keeps_files_of_earlier_release`, found by an independent model tester (operator). The next version renamed its archives and had no
`--base`, and was installed beside the old one.

**Cause.** State format 1 records no name or channel.

**Fix.** The first saved record of a channel is kept when a newer one replaces it. If the output has a record without a name, the fetch downloads the
index of that earlier target. The channel adopts the installation only if that equals the installed index.

The saved record alone is no evidence. All outputs of a parent directory share it, so it can be that of an expansion in another output.

**Cost.** One more file for each channel, and once a lookup and an index. If the earlier target is unpublished, or release 968c958 has replaced its
record, nothing can be proved, and the files stay with a warning.

**Test.** `tests/e2e/cases/outputs/channel_update_keeps_files_of_earlier_release.py`.
