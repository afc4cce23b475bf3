# Long channel names aborted every origin

Case: `long_channel_names_abort_origins`. Found by an independent model tester (origins, and again by the field tester).

**Symptom.** After 64 channels with names of 400 bytes, every origin aborted when a neighbor loaded its log, and again after each restart.

**Cause.** A catalog delta had up to 32 entries, a count that was sized for manifests of 800 bytes. A channel's record has two names, and
takes up to 1,340 bytes. `FaceTable::send_message()` asserted the limit of 32 KiB.

**Fix.** `trim_to_message_size()` measures the encoded message, and removes entries until it fits. Deltas, record pages and answers use it.
Answers had the same mistake: 32 entries, 256 content IDs and 16 channel names were each within their own limit, but not together.
The replicator took exactly 32 entries as the sign of a bulk transfer, and now takes more than 20. `send_message()` logs and drops an
oversized message. The remaining assertions of the control plane check arguments of the program itself.

A lower count of 23 would also fit, but slows the load of every catalog with short names by 28%.

**Cost.** One more encoding per message with entries. No format or protocol changes, so a store that has such channels starts and serves.

**Test.** `ChannelTest.LongestNamesReachNewRoutersAndWipedOrigins`.
