# Delay spikes idle ordered ports (open)

An independent model tester found it in release 0.5.0.

**Symptom.** The utilization was 83 to 86%, against 92% with equal shares.

**Cause.** Probably the capacity that followed a low goodput by a tenth.

**Fix.** In part: that rule is gone. Drafts reached 89%, and a later build 87.8%, in single seeds. See [idle-ports.md](../../idle-ports.md).

**Test.** `delay-spikes-idle-ports`, which needs 88% and is expected to fail.
