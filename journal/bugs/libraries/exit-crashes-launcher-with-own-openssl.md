# A launcher that had initialized OpenSSL crashed at its exit

Found by an independent model tester; it is the rest of [exit-during-mirror-fetch-crashes.md](exit-during-mirror-fetch-crashes.md).

**Symptom.** A third or more of the launchers that exited during a fetch from a mirror died of SIGSEGV, and one hung.

**Cause.** The launcher had registered the exit handler of the system's OpenSSL, which freed its state under the mirror's threads, and before the destructor of a global `Fetch`.

**Fix.** A handler of `OPENSSL_atexit` waits for the running calls of libcurl, and refuses later ones. It runs only if OpenSSL is cleaned up, so a fetch in an exit handler still works otherwise,
which a plain `atexit` would have prevented. 0 of 480 launchers crashed afterwards.

An independent model tester then crashed 6 of 23 launchers that exited within 10 ms of their start, because libcurl's initialization ran outside that lock. It now runs inside, and not at all after the cleanup has begun.

**Not excluded.** The registration of the handler can overlap the cleanup. A mirror's thread that ends at the instant of the cleanup runs OpenSSL's own destructor of thread data, outside that lock. No run has shown either.

**Tests.** `exit_crashes_launcher_with_own_openssl` and `exit_at_start_of_mirror_fetch_crashes`.
