# `revoke` ignored an origin whose name did not resolve

Case `revoke_ignores_unresolved_origin`, found by an independent model tester (field use).

**Symptom.** The command exited 0 with a warning, although a named origin had stored nothing.

**Cause.** Unresolved origins were dropped before the command counted "every origin".

**Fix.** It revokes at the others, and then exits 3. Failing first, as `purge` does, would have left the stolen node connected.

**Cost.** None.

**Tests.** The case.
