# A preload of release 968c958 blocked its own channel

`earlier_preload_blocks_its_channel`, found by an independent model tester (a review of the fixes). With names such as `a3f9/win`, the next preload
exited 6 as another product.

**Cause.** That release has not stored the channel.

**Fix.** A preload without a stored channel is replaced, as it was before.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/earlier_preload_blocks_its_channel.py`.
