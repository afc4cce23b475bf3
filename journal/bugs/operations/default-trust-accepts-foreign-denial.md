# By default, one router could deny a name

Case `default_trust_accepts_foreign_denial`, found by an independent model tester (operator's tools).

**Symptom.** With the `publisher.pub` of `keygen`, a router that was attached to another network made a published name "not found", and `list` empty.

**Cause.** Clients require a proof only if they trust the network's public key, and `keygen` did not write it. [signed-denials.md](../../signed-denials.md)
had rejected that, because it changes the exit code for anyone who combines the files of two runs.

**Fix.** `keygen` appends the key. A right answer by default matters more than that exit code. `keygen --network-key` makes a further publisher key
for an existing network.

At first that key counted like any other, and a proof of any one of a client's networks suffices. An operator who had pinned a network's key thus began to accept
the network of each `keygen` run too, which a test of trust files showed. A comment line now marks it as a default that any other key replaces.

**Cost.** A client that trusts only the `publisher.pub` of a second plain `keygen` exits 3 instead of 4 for an unknown name, and cannot `list`.
Existing trust files stay unprotected until the key is appended. A denial takes one more round trip to the origins.

**Tests.** The case, and `test_cluster.py`.
