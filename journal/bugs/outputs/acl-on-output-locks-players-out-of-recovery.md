# An ACL on the output locked the players out of `recover`

`acl_on_output_locks_players_out_of_recovery`, found by an independent model tester (a review of the fixes). One entry that only granted access gave
the state directory the mode 0700.

**Cause.** The first fix of [displaced-file-leaves-private-directory.md](displaced-file-leaves-private-directory.md) assumed that any ACL excludes
someone.

**Fix.** The directory keeps what all entries of the ACL grant. A `recover` that may not read the state directory goes by the marker.

**Cost.** None measured; no format or protocol changes.

**Test.** `tests/e2e/cases/outputs/acl_on_output_locks_players_out_of_recovery.py`.
