# A rotated network key hides the router's saved records

Found by a model tester in a review of the durable reports. Test: the case `rotated_network_key_loses_saved_records`.

**Symptom.** After the rotation and a restart during the outage, a withdrawn build returned.

**Cause.** The file kept the name of the root key with which the router had started.

**Fix.** It moves when a reload changes the root.
