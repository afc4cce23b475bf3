# The tests filled the disk

**Symptom.** A CI run ended with "No space left on device" in its last steps, although every step had passed on its own.

**Cause.** One run of `tests/e2e` left 11 to 13 GB of stores and outputs, and pytest keeps the directories of its last three runs. `.ci/run` has
three such runs, beside 9 GB of builds. After a day of runs, the directory had 42 GB.

**Fix.** `conftest.py` removes the directory of each test that passes, and the shared ones if all pass. pytest has an option for that only since
7.3, and Debian has 7.2.
