# An expansion removed the marker of a broken game

`expansion_removes_marker_of_mixed_game`, found by an independent model tester (clients and connectors). `recover` then exited 0 for a game with
missing files.

**Cause.** Any commit removed the marker, after it had checked only its own product.

**Fix.** The copy of the log removes this trigger. For any other commit that neither completes nor rolls back, `mixed-product` names the product, and
a fetch of another product exits 7.

**Cost.** Such a fetch must wait for the repair. Without the log and its copy, the product is unknown.

**Test.** `tests/e2e/cases/outputs/expansion_removes_marker_of_mixed_game.py`, and `DurabilityTest.OtherProductDoesNotRemoveTheMarker`.
