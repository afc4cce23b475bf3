# `--estimate` omitted the indexes of skipped versions

Case `estimate_omits_indexes_of_chain`, found by an independent model tester (clients and libraries).

**Symptom.** For a game of 30,000 files and two skipped versions, the estimate was 0.59 MB, and the fetch received 1.81 MB.

**Cause.** It added only the footer and the index of the target to the planned frames. The planner also downloads other indexes, the layout and chunk pages, and so does the fetch.

**Fix.** The estimate counts every frame that its planner has requested.

**Cost.** None.

**Tests.** The case, with a smaller index than the tester's. It allows a factor of 1.7, because fixed overhead weighs more there; the fault gave 2.3.
