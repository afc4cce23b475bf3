# A face that delivers nothing ends a waiting fetch, and new sessions extend a wait

**Fault 1.** `--timeout` stopped only while every face that was up waited. A second router that responds but delivers nothing, because it has no route or
its Data packets are lost, is up and never waits. On real processes, the eighth console of a full port with such a second path or alternate router exited 3
after `--timeout 8`. With `--service equal` it completed.

**Fix.** A face without a slice in the last second of a wait does not count for the turn of the fetch. Stopping the timeout for any waiting face would have
sufficed for the exit code, but the command and the libraries would not have shown the wait.

**Fault 2.** The bound of twice the first announced wait belonged to a session. A stalled path replaces its sessions after half of `--timeout` at the latest,
and the new one honored the next announcement. So a router that always answers with a wait held a console without a bound. A correct router does not, because
the deadline of the console passes.

**Fix.** The fetch has the same bound, which only a slice resets. If it expires at a correct router, the console gets one slice and waits again.

`TurnWaitTest` covers both.
