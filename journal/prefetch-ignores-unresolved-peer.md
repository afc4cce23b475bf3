# Open: `prefetch --all` ignores a peer whose name does not resolve

Case `prefetch_ignores_unresolved_peer`, found by an independent model tester (operator's tools).

**Symptom.** If a router and its DNS record are gone, and its neighbor has restarted, `prefetch --all` exits 0.

**Cause.** A node reports its unconnected peers by address, and this one has none.

**Fix.** Open. The report would need the host name, which its message lacks. `--inventory` avoids the fault.

**Cost.** None.

**Tests.** The case, which is expected to fail.
