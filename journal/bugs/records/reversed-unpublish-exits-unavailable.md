# An `unpublish` exited 3 after a withdrawal and a new publication

Case `reversed_unpublish_exits_unavailable`, found by a model developer, by reading.

**Symptom.** With all origins up, an `unpublish` exited 3 if the name was withdrawn and published again while only one origin had its vote.

**Cause.** Origins keep only the newest record of such a name, so the command cannot tell whose tombstone was committed.

**Wrong guess.** That was taken for a proof that the outcome must stay unknown. But a repeated `unpublish` exits 0 too, so both histories have the same result.

**Fix.** A higher epoch of a published name proves that a tombstone was committed while the command ran. The command takes effect at that instant, proposes nothing more, and exits 0 once a majority has the later record.
An `unpublish` of one content ID is excluded, because the tombstone may have been that of another content.

**Limit.** A `publish` that may have been completed and withdrawn still exits 3; see [overtaken-publish-exits-unavailable.md](overtaken-publish-exits-unavailable.md).

**Cost.** None.

**Tests.** The case, and `LinearizabilityTest` for the safety of exit 0.
