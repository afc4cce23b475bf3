# A leftover vote lets `unpublish` skip `--force`

An independent model tester (versions) found it. Case: `leftover_vote_lets_unpublish_skip_force`.

**Symptom.** With the minority vote of a killed `unpublish` and one origin down, `unpublish` without `--force` exits 0 without a warning, and withdraws the target of a live channel.

**Cause.** `requires_all_origins` exempted every withdrawal while an origin was unreachable, so `choose_proposal` completed the old vote before `check_channels` ran.

**Fix.** Completing another publisher's withdrawal of a public name needs the same check as proposing one. The same mistake was in two more places:

- The fence of `channel set` had the exemption too, and has no `--force`. It now waits for all origins.
- A `channel set` could end between the prepare and the accept of any command that completed such a vote. If the accept shows a further channel, the command prepares again.

**Cost.** With an origin down, a `channel set` that meets such a vote can exit 3 instead of 4.

**Tests.** The case, `ChannelTest.OnlyAForcedUnpublishCompletesAVoteAgainstALiveTargetWhileAnOriginIsDown` and `ChannelTest.SetBetweenThePrepareAndTheAcceptOfAnUnfinishedUnpublishKeepsItsTarget`.
