# An earlier release's link out of the output survived a rollback

Case `interrupted_earlier_outside_link_survives_rollback`, found by a model developer, as a limit of [an earlier fix](interrupted-earlier-link-redirects-rollback.md).

**Symptom.** `3e2d03f` was killed after it had replaced a directory with a published link to a directory outside the output. The fetch of the previous version exited 0, kept the link, and wrote the
directory's files into its target. The directory was empty, or its entries sort after all paths of the interrupted version.

**Cause.** State format 1 records no types for the interrupted version, so `find_format1_links` inferred a published link from the obsolete paths below it. An empty directory has none, and those that sort last
cannot be told from paths of the version. The link then counted as a directory that the player has moved.

**Wrong guess.** We had concluded that only the index of the interrupted version could decide, because the link and the list are the same in both cases. The link's target is not.

**Fix.** A link that is not older than the update marker, and whose target has no entry of the list, is displaced with a warning if either holds:

- The target's change time precedes the marker. A rename or a copy sets that time, so no directory has moved there since the commit began.
- The requested version has entries below the link. A fetch thus writes only through a link whose target has shown an entry of the installation.

**Rejected.** Refusing every such link stops the repair for a player who has moved an empty directory for saves (`interrupted_earlier_commit_mixes_links`).

**Cost.** A link that the player creates after the kill, to an older directory without any listed entry, is displaced; its target stays. A published link in place of a directory that the requested version
leaves empty still stays if its target has changed since the kill, but nothing is written through it.

**Tests.** The case. Its third directory has a target that changes after the kill.
