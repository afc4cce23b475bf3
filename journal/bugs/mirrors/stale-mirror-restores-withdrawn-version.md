# A stale mirror returned a console to a withdrawn version

Found by an independent model tester.

**Symptom.** It replaced a name's corrected content, if the previous fetch had no mirror in its options, and installed a channel's target whose withdrawal the console had seen.

**Cause.** The record of a plain name was saved only by a fetch that started with a mirror, and that of a target never.

**Fix.** Each fetch saves and loads the records of the name and its target. It skips a manifest among the first two records of a name, which has replaced no content, so most plain fetches still leave no `.rankcast-channels`, and pay no sync. It also skips a withdrawal on a console without an output or saved records, which is then no worse than a new one.

**Tests.** `fallback_mirror_restores_replaced_content`, `added_mirror_restores_withdrawn_version` and `stale_mirror_installs_version_seen_withdrawn`.
