# Exhausted memory aborted the update of an installed game

Case `exhausted_memory_aborts_on_product_records`, found by an independent model tester (libraries).

**Symptom.** A launcher without memory aborted in 3 of 60 runs while it read the product records. A regression.

**Cause.** A conditional expression copied a successful `Result`, and `tl::expected` also copies its value in a `noexcept` function. `ErrorMessage`
covers only errors.

**Fix.** The function returns the result by a move. Injected failures showed one more abort in `open_output`, which is not traced. A move-only
`Result` would rule out both.

**Cost.** None.

**Tests.** The case.
