# A repeated `release` hid a name from a restarted router

Case `repeated_release_hides_name_from_restarted_router`, found by an independent model tester (operator).

**Symptom.** After a key rotation, a router that restarted while no origin was reachable did not serve a version of its disk cache. A job with the old key had repeated `release` on it.

**Cause.** That command commits a record with the unchanged manifest, so the old key had signed the record and the new key the manifest. A router dropped such a record
from its record file and from the pages of its neighbors, although clients accept it.

**Fix.** The router does what a client does: it keeps the manifest with the sequence number 0, which every other record replaces.

Rejected: to keep the record with its number. Anyone can sign a high number for an old manifest, which would replace a tombstone.
To make `release` write no record would miss stored records, and the other commands that repeat a change.

**Cost.** Until an origin is reachable, such a name has no epoch, so a channel from before an unpublish and a new publish of the same content resolves to it.

**Tests.** The case, and `RecordExchangeTest.UntrustedSignerKeepsATrustedManifestButReplacesNoRecord`.
