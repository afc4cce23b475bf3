# An update below an unmounted directory mixes versions

Case `update_below_unmounted_directory_mixes_versions`, found by an independent model tester (clients).

**Symptom.** A directory of the output is a mount point, and its disk is not mounted during an update. The fetch exits 0. After the mount, the output has the new program, an old archive, and no marker.

**Cause.** The fetch takes the empty mount point for a directory whose files were deleted, and installs them there. The mount then hides these files behind the old ones.

**Fix.** The record lists the directories that were mount points at its fetch. An update or uninstall exits 6 if one of them is now empty and not mounted. Removing the directory
lets it proceed. A disk that was mounted only after the last fetch is unknown.

**Cost.** One check for each directory of the version.

**Tests.** The case.
