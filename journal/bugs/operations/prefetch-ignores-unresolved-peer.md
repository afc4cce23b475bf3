# `prefetch --all` ignored a peer whose name does not resolve

Case `prefetch_ignores_unresolved_peer`, found by an independent model tester (operator's tools).

**Symptom.** If a router and its DNS record were gone, and its neighbor had restarted, `prefetch --all` exited 0.

**Cause.** A node reports its unconnected peers by address, and this one has none.

**Fix.** It reports one silent node without an address for all such peers. The message has no field for a host name, which the node's log has.

An independent model tester (review of the fixes) found `prefetch_ignores_only_unresolved_peer` and `removed_unresolved_peer_fails_prefetch`: the
resolver reported no change of the count while no peer had an address. It now reports each change.

**Cost.** An obsolete name in `peer` gives exit 3, as an obsolete address does. `--inventory` avoids that.

**Tests.** All these cases.
