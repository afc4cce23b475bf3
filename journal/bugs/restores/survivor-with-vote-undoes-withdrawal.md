# A survivor's vote hides a lost withdrawal

Found by a model tester in a review of the durable reports. Test: the case `survivor_with_vote_undoes_withdrawal`.

**Symptom.** The origins skipped to a new epoch, and the withdrawn build was public.

**Cause.** A vote counted as proof that the reported record was still on its way to a majority.

**Fix.** It counts so only while a read quorum of the stores is intact.
