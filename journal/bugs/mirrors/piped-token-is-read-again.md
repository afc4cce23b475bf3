# Commands read a piped token or key twice

Found by an independent model tester, with real processes.

**Symptom.** `fetch --preload --wait`, `channel wait` and `verify` failed with `--token /dev/stdin` or a piped `--trust`. With a named pipe, a fetch never exited.

**Cause.** Each fetch and query of a command opened the files again, and the renewal blocked in `open`.

**Fix.** A command reads its keys once. `TokenFile` reads a pipe on a detached thread, and keeps the last token until a writer supplies another.

**Tests.** The cases `piped_token_fails_installation_after_preload` and `token_fifo_hangs_fetch`.
