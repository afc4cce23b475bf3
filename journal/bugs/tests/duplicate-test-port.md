# Two daemons of a test could get one port

A fault of the tests' harness, found by a CI run. It has no case.

**Symptom.** `test_unresolvable_peer_does_not_stop_a_router` failed once: its second origin could not bind the port of the first.

**Cause.** `find_free_address` chose a random port and probed it in the harness's network namespace. The probe misses a daemon in another namespace,
and one that a test has stopped and will restart.

**Fix.** Each pytest worker has its own ports and uses them in a cycle.
