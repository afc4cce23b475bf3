# An expansion with one common file removed the marker of a broken game

`expansion_with_common_file_removes_marker`, found by an independent model tester (a review of the fixes). `recover` then exited 0.

**Cause.** The first fix of [expansion-removes-marker-of-mixed-game.md](expansion-removes-marker-of-mixed-game.md) allowed any fetch with a file of
the game.

**Fix.** Another product must have all its paths.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/expansion_with_common_file_removes_marker.py`.
