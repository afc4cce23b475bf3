# Races in the tests of mirrors, accounting and the audit log

Found by an independent model tester (mirrors and proxies), by reading.

**Races.** The audit test read lines that a thread of the origin might not have written yet. The budget test read nginx's log without waiting for it.
The failover test restarted its router while earlier requests to the mirror could still be running. The accounting test stopped the origins before it
knew that the router had the name. Two rollout tests required all nodes in a survey that omits a node after 0.8 s.

**Fix.** Each waits for the condition that it reads, and asserts the same as before. None was seen to fail.
