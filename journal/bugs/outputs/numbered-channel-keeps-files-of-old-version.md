# A numbered channel kept the files of every earlier version

`numbered_channel_keeps_files_of_old_version`, found by an independent model tester (a review of the fixes). Each update by the channel `1.2/linux`,
whose versions are `1.2.N/linux`, exited 0 and deleted nothing if few paths were common.

**Cause.** The fix for [merged records](merged-record-keeps-deleting-game.md) took a version name with the channel's pattern for another product's
channel.

**Fix.** The two numbers must have equally many fields.

**Cost.** None. A record does not say which keys are channels, so the fault remains for the channel `1/linux` with versions such as `15/linux`, and
for a product that was fetched by both `1/stable` and `2/stable`. Dropping the second key was rejected, because a merged record could then delete the
other product.

**Test.** `tests/e2e/cases/outputs/numbered_channel_keeps_files_of_old_version.py`.

The rules in [product-identity.md](../../product-identity.md) have since replaced this one.
