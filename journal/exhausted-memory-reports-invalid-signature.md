# Exhausted memory looked like a forged record

Case `exhausted_memory_reports_invalid_signature`, found by an independent model tester (review of the fixes).

**Symptom.** If the launcher exhausted its memory early in a fetch, 15% of the fetches reported an invalid signature, and 2% crashed.

**Cause.** OpenSSL returns the same result for a failed allocation and for a wrong signature, and one context was not checked. Three more places
allocate where no exception may pass: the pool's `release_block`, libstdc++'s `directory_iterator`, and the copy constructor of `tl::expected`.

**Fix.** `errno` tells the two failures apart. The pool loses the block, and directories are read with `readdir`. The one copy of an error that a
backtrace showed is now explicit.

Still open: every other copy of a failed `Result` aborts if its message cannot be allocated. A message that is shared instead of copied would close
that.

**Cost.** None.

**Tests.** The case, which is still expected to fail now and then. Before the last change, 1 of 2,100 launchers aborted, and none reported a
signature.
