# `mirror` deleted a live channel

Found by an independent model tester.

**Symptom.** A run exited 0 and removed a channel, if the first origin to answer had not reloaded its key, if a release switched it between two pages, or if its target was outside `PREFIX`.

**Cause.** A name that one listing lacked, or whose target it lacked, counted as withdrawn.

**Fix.** The run [merges the listings of all origins](../../mirror-runs.md), lists again for a channel without a target, and exports a target outside the prefix.

**Tests.** `mirror_deletes_channel_of_unreloaded_origin`, `mirror_deletes_channel_switched_during_listing` and `mirror_prefix_omits_channel`.
