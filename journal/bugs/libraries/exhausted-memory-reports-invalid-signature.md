# Exhausted memory looked like a forged record

Case `exhausted_memory_reports_invalid_signature`, found by an independent model tester (review of the fixes).

**Symptom.** If the launcher exhausted its memory early in a fetch, 15% of the fetches reported an invalid signature, and 2% crashed.

**Cause.** OpenSSL returns the same result for a failed allocation and for a wrong signature, and one context was not checked. Three more places
allocate where no exception may pass: the pool's `release_block`, libstdc++'s `directory_iterator`, and the copy constructor of `tl::expected`.

**Fix.** `errno` tells the two failures apart. The pool loses the block, and directories are read with `readdir`. The one copy of an error that a
backtrace showed is now explicit.

Every other copy of a failed `Result` still aborted if its message could not be allocated. The call graph of an unoptimized build showed about 20
such copies, and nothing would keep new ones out. So the message is an `ErrorMessage`, whose copy becomes "out of memory" instead of throwing.

One launcher in 15,000 then got `kIoError`, which advises freeing disk space. `ENOMEM` from a file operation is now `kOtherError` too.

**Cost.** None.

**Tests.** The case, and `FileErrorTest.ExhaustedMemoryIsNoIoError`, which fails without either change. Before `ErrorMessage`, 1 of 2,100 launchers
aborted; with it, none of 15,000.
