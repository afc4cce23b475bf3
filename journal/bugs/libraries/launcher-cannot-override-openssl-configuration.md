# The library read the host's OpenSSL configuration before `main()`

Case `launcher_cannot_override_openssl_configuration`, found by an independent model tester (review of the fixes).

**Symptom.** On a host whose `openssl.cnf` has no usable provider, a launcher that set `OPENSSL_CONF` in `main()` failed every fetch.

**Cause.** The first version of [the fix for exhausted memory](exhausted-memory-disables-library.md) fetched algorithms at load time in every program.
That read the configuration early, also for an OpenSSL that the application shares.

**Fix.** Only the private copy in `librankcast` is initialized at load time, and it reads no configuration, as on Windows. Probing for free memory
before the first call was rejected: another thread can take it.

**Cost.** The host's `openssl.cnf` no longer affects `librankcast`. The publish library uses the application's OpenSSL, and does not initialize it
early.

**Tests.** The case.
