# A preload did not resume after an outage of the origins

Case `preload_hangs_after_origin_outage`, found by an independent model tester (clients and libraries).

**Symptom.** A preload that skipped a version, on a console with a missing file, exited 3 after an outage that was shorter than `--timeout`.

**Cause.** A regression. The preload requested required frames and optional deltas of one content in one batch. Giving up an optional generation
cancels all requests for its content, and only the optional ones were reported to the output.

**Fix.** The preload fetches the two kinds in separate batches, as an installation does. Tracking each required generation in the fetch would have
cost memory for every download.

**Cost.** One round trip between the batches.

**Tests.** The case. Its outage and timeout are longer than in the tester's script, so that a loaded machine has 9 s to reconnect instead of 2.5.
