# A third recovery returns a channel to the first one's fallback (open)

- **Found by** an independent model tester who reviewed the fixes.
- **Symptom.** The first recovery returns a channel to 1.0. The second imports its change to 1.1, which is then unpublished with `--force`. The third, from a backup with the fallback, serves 1.0 and lists the channel as `imported`. Without the unpublish, 1.1 is `lost`, but the channel is still listed as `imported`. Release 0.5.0 never imports the change.
- **Cause.** By the code, the fallback and the imported change have one timestamp, and the latter has the higher number. So `is_loss_marker` treats the real change as the marker of the fallback, and `make_state` drops it.
- **Fix to try.** Give a marker a timestamp that differs from that of the lost change.
- **Test.** `tests/e2e/cases/restores/third_recovery_returns_channel_to_fallback.py`, an expected failure.
