# A Client reused an expired connection

Case `client_reuses_expired_connection`, found by an independent model tester (libraries).

**Symptom.** After its 30 s, a pooled connection was still used, with its old DNS answer.

**Cause.** The pool did not ask whether the connection had closed.

**Fix.** It now drops such a connection, and the fetch opens a new one.

**Cost.** None.

**Tests.** The case.
