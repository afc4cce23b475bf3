# The order leaves a full port partly unused (open)

An independent model tester found it in release 0.5.0.

**Symptom.** With policed consoles, the utilization was 93 to 95%, against over 99% with equal shares.

**Cause.** Admission counted declared rates.

**Fix.** In part: a console counts with its shown rate once the port has had room during its service. That gives 96.3 to 97.3% in 8 seeds. Counting so at 95% of the capacity, with a load that rises twice as fast, gave 97.1 to 98.1%, but cost a stalling host and a varying port more than their tests allow. Admitting the unused rate at once gained nothing.

**Test.** `unused-port-time`, which needs 97% and is expected to fail.
