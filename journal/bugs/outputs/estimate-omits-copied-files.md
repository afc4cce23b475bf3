# `--estimate` omitted the files that an update copies

`estimate_omits_copied_files`, found by an independent model tester (updates). It showed 0 bytes, and the fetch then lacked 20 MB.

**Cause.** Only the plan of changes knows that a hard-linked or respelled file needs a copy.

**Fix.** The estimate and the preload run that plan too.

**Cost.** The estimate creates a probe file if a wrong executable bit cannot be changed in place.

**Test.** `tests/e2e/cases/outputs/estimate_omits_copied_files.py`.
