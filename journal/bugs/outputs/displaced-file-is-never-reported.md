# A displaced file was never reported

`displaced_file_is_never_reported`, found by an independent model tester (updates). That happened if `discard` or a failing fetch did the recovery.

**Cause.** The list existed only in the memory of one command.

**Fix.** Each path is appended to `unreported` before its rename. The next successful fetch, `commit` or `recover` reports those that exist, and
removes the file.

**Cost.** One sync for each of the first 64 files of a command, and then for every 64th. A power loss can therefore drop the report of up to 63 files,
but no file.

**Test.** `tests/e2e/cases/outputs/displaced_file_is_never_reported.py`.
