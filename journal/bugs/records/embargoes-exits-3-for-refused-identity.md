# `embargoes` exited 3 for a refused identity

Case: `embargoes_exits_3_for_refused_identity`. Found by an independent model tester (field).

`ListingNode` ignored handshake errors, so a revoked or foreign identity waited for the timeout. A publisher's listing now exits 5 as soon as every endpoint has refused it, or at the timeout if some have, as the other commands do. The case is the test.
