# Replacing the disks loses the switch of an untrusted key

Case `replacement_drops_switch_of_untrusted_key`, found by an independent model tester (operator).

**Symptom.** While a key was out of `trust`, each disk was replaced. Its content, release key and channel survived, but its scheduled switch did not.

**Cause.** An origin refused the copy of a switch whose key it did not trust.

**Fix.** It accepts the copy if the same key has made the channel's current record, which the switch directly follows. It still makes the switch only once the key is trusted.
Accepting any signed switch was rejected, because every node can send that request.

**Cost.** None.

**Tests.** The case.
