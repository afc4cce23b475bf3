# An expedited miss outlives its consoles

Case: `expedited_miss_outlives_its_consoles`. A sweep of 700 fresh seeds found it in seed 14002165. All results are simulated.

**Symptom.** 10 s after the last fetch has ended, most routers still have a PIT entry for one generation. No fetch is affected.

It is older than [the last change of forwarding](ordered-origin-answers-time-out-expedited-miss.md): 2 of 48 timings fail before that change, and 5 and 2 of 48 in two builds after it.

**Cause.** One router corrupts 64% of its slices, so the generation keeps failing its verification. In the trace, the others keep sending expedited Interests for it to each other, over detours, with no console left.
Each quarantine leaves them without a route for a while. Such a router rejected an expedited Interest, and kept requesting its generation for 5 s, so that a console would keep its position.

**Fix.** Each row adds to the one before, and has 160 timings.

| Change | Timings with a violation | What the rest showed |
|---|---|---|
| None | 5 | Requests are still outstanding |
| A rejected detour retains nothing, so retained entries cannot renew each other in a cycle | 3 | In the one that we traced, only idle entries are left. Up to 3 s to notice that the console has gone, 5 s of requests and 5 s of idle lifetime at the parents add up |
| A retained entry requests for 2 s, in which a console repeats its Interest eight times | 0 of 320 | |
