# The removal of a channel erased the preloads

Case `channel_removal_erases_preload`, found by an independent model tester (clients and libraries).

**Symptom.** After the `unpublish` of only the channel `next`, each waiting console erased its preload of a published version.

**Cause.** Any withdrawal marked the current content as obsolete, also that of the channel's record.

**Fix.** The preload is obsolete only if the withdrawn name is that of the version.

**Cost.** If the version is unpublished after its channel, its preload stays until the next installation.

**Tests.** The case.
