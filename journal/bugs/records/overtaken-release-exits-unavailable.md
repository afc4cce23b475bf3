# An overtaken `release` exited 3

Case `overtaken_release_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, a `release` exited 3 and left the embargo, if others changed the name twice while only one origin had its vote.

**Cause.** That of [overtaken-publish-exits-unavailable.md](overtaken-publish-exits-unavailable.md).

**Fix.** No command undoes a release. If the same publication is still under embargo, the release has not taken effect, and the command proposes it again.

**Cost.** None.

**Tests.** The case, and `ReleaseLinearizabilityTest` for the safety of the second proposal.
