# Open: one stolen origin can prove an incomplete listing

Case `revoked_origin_omits_names_from_list`, found by an independent model tester (review of the fixes).

**Symptom.** A revoked origin restarts with an empty store. A `list` that reaches only this origin exits 0 without any name.

**Cause.** Clients learn no revocations, and one of two origins is a read quorum. The origin can claim that the network has two.

**Fix.** None. To the client, this is exactly an honest network of two origins of which one is down, and there `list` must work. Requiring two
identities would break that promise. Putting the number of origins into the trust file would fix it for three or more, but each resize would then need
an update of every client. A rotation of the network key ends the fault. See [the fix for denials](revoked-origin-proves-denial.md).

**Cost.** None.

**Tests.** The case, which is expected to fail.
