# A preload was refused for space on the wrong volume

`preload_ignores_moved_directory`, found by an independent model tester (updates). The changed file was in a moved directory on a larger disk.

**Cause.** All changed bytes were charged to the volume of the state directory.

**Fix.** Each volume is checked for its own files.

**Cost.** Under embargo, the paths are unknown, so the volume of the state directory is still charged.

**Test.** `tests/e2e/cases/outputs/preload_ignores_moved_directory.py`.
