# A channel on a mirror reveals a target outside the token's prefix (open)

Found by an independent model tester. Test: the case `mirror_channel_reveals_other_title`, an expected failure.

**Symptom.** A token for `/paid/owned` gets the name and the content ID of a channel's target in `/paid/secret`, and the error shows the name. A router withholds both. Release 0.5.0 reveals them too.
The content stays encrypted.

**Cause.** The keys of a channel's record derive only from the channel's name.

**What a fix needs.** Encrypt the record for the longest common prefix of both names, and let a console try each prefix of the channel that its token covers. That changes the format.
An error without the name would pass the case, but a modified console would still decrypt the record.
