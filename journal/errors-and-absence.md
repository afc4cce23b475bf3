# An error is not an absence

## Problem

An independent model tester failed one read, `stat` or listing of each command in turn. Nine runs exited 0 with a wrong version, stale files or a missing component.
The code took the error for a missing file, or took one `EIO` for damaged data.

## Decision

1. `PosixFileSystem` repeats a read, `open`, `stat`, listing or `readlink` once after an error of the device. Only a second error counts as damage. A bad sector thus costs two attempts.
2. Whatever decides a version, a deletion or an exit code reports an error instead of assuming an absence. Caches and cleanup may still ignore errors, which costs only time or space.
3. `FailedCallTest` fails each call of each command above that repetition, and compares the files, the records, and the results of a later `commit` and `uninstall` with those of a run without a fault.

The sweep found two more places: `uninstall` exited 4 after a failed `stat` of the output, and `discard` cleared the wrong state directory after one.
It also flagged that `recover` exits 0 if it cannot write the record of a whole version. That is intended: the game can start, and the log stays for the next command.

A lint rule against `.value_or` was considered and not added: about 100 uses remain in caches and cleanup, and the sweep tests the property itself.

## Lookups

A lookup returned nullptr both for a missing name and after a timeout or a status 503. An adoption then found no earlier version, and its dropped files stayed for good.
The searches that decide a deletion or a version now use `look_up_required_name`, which `LookupRepeater` repeats each second until `--timeout`. Searches for deltas still give up at once.

Only silence and failed requests count as failures. A router that responds without the record, even an isolated one, and a mirror's 404 mean that the name is absent. Otherwise no such update could finish during an outage of the origins.
