# A failed allocation at the start of a fetch aborted the launcher

Case `failed_allocation_aborts_fetch_of_new_output`, a lead of an independent model tester (review of the libraries).

**Symptom.** One of about 680 allocations of `rankcast_start_fetch` ended in `std::terminate` if it failed. A failed allocation in zstd was reported as an
invalid frame.

**Cause.** `tl::expected` converts a `unique_ptr` to a `shared_ptr` in a `noexcept` function, which allocates the control block. `decode_frame` did not look at
zstd's error code.

**Fix.** The conversion precedes the `Result`. `decode_frame` throws `std::bad_alloc` for that code, as `encode_frame` does; no test covers this part.

**Cost.** None.

**Tests.** The case.
