# A killed postponement undid a release

Case: `killed_postponement_undoes_release`. Found by two independent model testers (releases, history).

**Symptom.** `release --at LATER` was killed after its Accept. The origins released at the first time, and consoles installed. A later lookup completed the vote, whose record has no key,
and the live channel exited 5.

**Cause.** A release adds the key without a new slot and ignored votes, and a higher sequence number won over the key.

**Fix.** Origins cannot sign a record, so a release cannot have a slot of its own. Two rules replace that:

- A scheduled release waits for the release time of any unfinished vote. A vote on a majority is chosen, and the scheduler's read quorum shows it. Releasing anyway was
  rejected, because a leak is the one outcome that cannot be repaired.
- An origin copies the key into every later record of the same publication. This covers a vote that arrives just after the read. `release --at` then exits 7.

**Cost.** An interrupted postponement delays the release although `info` shows the earlier time. No format changes.

**Tests.** The case, `EmbargoTest` and `ReleaseLinearizabilityTest`.
The first version of that random test found the bug in the released code with 1 of 48 seeds, and the second with none, because few kills fell between an Accept and its Commit.
With one aimed command per history, 7 seeds undo a release there, and 4 give two records one version.
