# A waiting console left each router only once

Case `second_drain_keeps_waiting_consoles`, found by an independent model tester (operator's tools).

**Symptom.** With discovery, the drain of the next fleet upgrade exited 3.

**Cause.** A router may redirect a path only once, which prevents cycles.

**Fix.** That of [drain-keeps-waiting-consoles.md](drain-keeps-waiting-consoles.md), which needs no redirect.

**Cost.** None.

**Tests.** The case.
