# Each damaged path copied all of them

Case `damaged_path_list_takes_quadratic_time`, found by an independent model tester (libraries).

**Symptom.** Reading 30,000 damaged paths through the C API took about a minute.

**Cause.** Each call copied the whole outcome.

**Fix.** A `rankcast_fetch` copies its outcome once. The loop now takes 0.1 s.

**Cost.** A second copy of the outcome.

**Tests.** The case.
