# An unreadable channel directory hid a rollback

Case `unlisted_channel_directory_commits_rollback`, from a lead of an independent model tester (clients and connectors).

**Symptom.** `commit` installed a version whose rollback was saved, if listing the records failed with `EIO`.

**Cause.** Every error of the listing counted as "no records".

**Fix.** A device error and a lack of descriptors or memory are errors.

**Cost.** A fetch by name fails too while that directory has a device error, because it cannot know that the name is no channel.

**Tests.** The case.
