# An interrupted survey lost a subtree

Case `prefetch_omits_routers_of_interrupted_survey`, found by an independent model tester (operator's tools).

**Symptom.** One of an edge's two parents crashed during a survey. `prefetch --all` exited 0 with that edge cold, and named nobody.

**Cause.** A child that had responded but not ended was dropped at the timeout, and the command forgot the routers of earlier surveys.

**Fix.** Such a child gives a silent entry for the network behind it, in the existing format. Every router that has answered once must answer at the
end.

**Cost.** A survey that cannot end in 1.5 s now fails the command instead of omitting routers.

**Tests.** The case.
