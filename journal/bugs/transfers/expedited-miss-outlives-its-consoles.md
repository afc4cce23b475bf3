# An expedited miss outlives its consoles

Case: `expedited_miss_outlives_its_consoles`. It is open. A sweep of 700 fresh seeds found it in seed 14002165. All results are simulated.

**Symptom.** 10 s after the last fetch has ended, most routers still have a PIT entry for one generation. No fetch is affected. The simulation ends there, so we do not know how long the entry stays.

It is older than [the last change of forwarding](ordered-origin-answers-time-out-expedited-miss.md): 2 of 48 timings fail before that change, and 5 and 2 of 48 in two builds after it.

**Cause.** One router corrupts 64% of its slices, so the generation keeps failing its verification. In the trace, the others keep sending expedited Interests for it to each other, over detours, with no console left.
A router retains an expedited miss through Nacks, and probably each retained miss is the demand that keeps another alive. We did not confirm that.

**No fix was built.** The retention is what keeps the position of a stalled console through outages, so a change needs the sweeps of those seeds again.
