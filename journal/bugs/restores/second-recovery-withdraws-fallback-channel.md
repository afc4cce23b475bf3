# A second recovery withdraws a channel that the first one has returned to an earlier target

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** The first recovery returns the channel to 1.0, because 1.1 is lost. The studio publishes 1.1 again, or unpublishes it. A recovery from the same or a better backup then lists the channel as `imported`, and its fetches exit 4. Release 0.5.0 keeps it on 1.0.
- **Cause.** `make_state` drops the earlier target as a loss marker. `get_target_state` gives `kWithdrawn` for the lost pointer, because its target has a later change, so the plan repeats that pointer.
- **Fix.** A pointer that a recovery has replaced by a loss marker stays `lost` until its target returns, even if that name was published again. `RecoveryTest.ChannelKeepsItsFallbackInLaterRecoveries...` fails without it.
- **Test.** `tests/e2e/cases/restores/second_recovery_withdraws_fallback_channel.py`.
