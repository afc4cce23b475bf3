# `prefetch --all` ignored a peer without a name

Case `prefetch_ignores_unconnected_peer`, found by an independent model tester (operator's tools).

**Symptom.** It exited 0 while a configured peer router was down, if its neighbors had restarted since.

**Cause.** A peer that has never answered has no name or role, and was skipped.

**Fix.** It counts as a router that does not answer.

**Cost.** An origin that has been down since its neighbor's start also gives exit 3. The message names `--inventory`, which settles it.

**Tests.** The case.
