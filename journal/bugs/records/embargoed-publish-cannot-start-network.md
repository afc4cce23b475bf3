# `publish --embargo` could not start a network

Case `embargoed_publish_cannot_start_network`, found by an independent model tester (history). `968c958` has the fault too.

**Symptom.** With 3 of 4 new origins up, a first `publish --embargo` exited 3, although a plain publish starts the network.

**Cause.** The key depends on the name's last withdrawal, so the command looks the name up first. Only the vote of a publish could start a network.

**Fix.** That lookup starts it under the same conditions.

**Cost.** None.

**Tests.** The case.
