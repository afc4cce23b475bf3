# A few meshes have a gap in progress of over 1 s

Case: `mesh_fault_stalls_fetch_over_one_second`. It is open. A sweep of `RandomMeshTest` found it, and all results are simulated.

**Symptom.** In 4 of 2,000 meshes, a client with an intact path received no innovative slice for more than 1 s. Every fetch completed.

| Seeds | Gap | Cause, from traces |
|---|---|---|
| 97, 985, 1036 | 1.36 to 1.72 s | The gap starts when the client verifies its last generation. It then waits for a path without a response, which could show a newer record, before it commits |
| 1517 | 1.10 s | After a restart of the only router, one burst dropped 11 probes, and the replies to the first three Hellos were lost too. The [budget for an outage](../../outage-traffic.md) spaces the packets of this client by 55 ms |

**Attempts.** We built both, and kept neither.

| Attempt | Gain | Loss |
|---|---|---|
| Do not wait for a silent path once another has given its final reply | The first three seeds pass | Two `ResolverTest`s fail: an old record then defeats a newer one |
| Twice the budget for an outage | Enabled at the restart, the longest gap of 1517 falls to 0.53 s | `RouterOutage` fails: consoles that lose their routers together send 1.59 times their steady packet rate, for a limit of 1.5 |

The first would trade a short delay for a wrong version. The second would raise the load of every outage for 1 mesh in 2,000, and a loss burst has no maximum length.

No rule of the consumer can close these gaps: in the first three it has nothing left to request, and in the last it has no session. After later changes, two of the four seeds still fail, with 1.37 and 2.15 s; we did not trace them again.

With the present request order, seed 1517 passes, and the first three have gaps of 1.07, 1.31 and 1.22 s.

At the end of 0.5.0, seeds 97 and 985 have gaps of 1.57 and 1.42 s, and the other two pass.
