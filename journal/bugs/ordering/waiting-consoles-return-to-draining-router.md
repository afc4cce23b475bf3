# Waiting consoles reopen a draining router

An independent model tester found it in release 0.5.0.

**Symptom.** It served 18 of 24 consoles with two paths.

**Cause.** A path that waited for its turn did not count as working.

**Fix.** It does.

**Test.** `waiting_consoles_return_to_draining_router`.
