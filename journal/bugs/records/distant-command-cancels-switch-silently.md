# A distant command cancelled a switch without a warning

An independent model tester (history) saw it once at a round trip of 600 ms. A model developer reproduced it at 1 s, but not at 600 ms. The case is `distant_command_cancels_switch_silently`.

**Symptom.** `channel set --at-release` and `unpublish` cancelled a scheduled switch, and did not warn of it.

**Cause.** The query for the switch had a fixed timeout of 3 s, so that an origin of `3e2d03f`, which never answers it, cannot hold up a rollback. Its handshake and request take more than three round trips.

**Fix.** The timeout grows by the duration of the read that precedes the query, which has at least as many round trips.

**Cost.** Beside an origin that does not answer, the command waits that much longer. An outage of all named origins for over 3 s during this query still loses the warning, except in a plain `channel set`, whose vote reports the switch.

**Test.** The case.
