# A vote of the lost period publishes a withdrawn build (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** After a recovery, one origin gets a backup with the vote of a publish that was later completed and withdrawn. The publish of a fixed build under that name completes the vote and exits 7, and consoles fetch the withdrawn build.
- **Cause.** `LostPeriodFilter` checks only records, so the origins adopt the vote.
- **Fix to try.** Apply the filter to the votes of earlier epochs.
- **Test.** `tests/e2e/cases/restores/lost_period_vote_revives_name.py`, an expected failure.
