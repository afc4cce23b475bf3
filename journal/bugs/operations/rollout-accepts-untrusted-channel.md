# `prefetch` and `rollout` ignored the key of a channel

Case `rollout_accepts_untrusted_channel`, found by an independent model tester (operator's tools, by reading).

**Symptom.** After a key rotation that forgot a channel, both commands exited 0 for it, while each console's fetch exited 5.

**Cause.** They checked only the key of the channel's target.

**Fix.** They apply the router's own check of the channel, and treat it as any untrusted name.

**Cost.** None.

**Tests.** The case.
