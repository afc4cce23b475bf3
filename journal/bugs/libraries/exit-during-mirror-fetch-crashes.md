# libcurl's OpenSSL was cleaned up under a running fetch

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** 15 of 80 launchers that returned from `main` while a global `Fetch` used a mirror died of SIGSEGV.

**Cause.** [The earlier fix](exit-during-fetch-crashes.md) disabled the exit handler of the library's own OpenSSL. libcurl loads the system's copy,
which registered another.

**Fix.** The library looks up `OPENSSL_init_crypto` among the dependencies of libcurl, and disables that handler before `curl_global_init`. Afterwards
0 of 80 crashed.

**Cost.** A launcher that shares the system's OpenSSL loses its cleanup at exit, which only frees memory. If the launcher has initialized it first,
the handler cannot be removed; docs/mirrors.md says so.

**Tests.** `test_mirror_works_while_the_launcher_exits` fetches from an exit handler, which crashed before the fix.
