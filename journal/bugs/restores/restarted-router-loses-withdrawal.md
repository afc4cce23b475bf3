# A restarted router forgets a withdrawal

Found by an independent model tester. Test: the case `restarted_router_loses_withdrawal`.

**Symptom.** The recovery published the build again.

**Cause.** Reports came only from memory.

**Fix.** [Reports are state](../../durable-reports.md): the router saves them in its state directory.
