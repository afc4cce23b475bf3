# One address that did not resolve ended a rollout

Found by an independent model tester, with real processes.

**Symptom.** `rollout` exited 3 although its other `--via` responded.

**Cause.** It had its own loop of lookups, and so had `--inventory`.

**Fix.** It uses `resolve_endpoints`. An inventory line that does not resolve counts as a router without an answer.

**Tests.** The case `rollout_fails_on_one_unresolved_address`.
