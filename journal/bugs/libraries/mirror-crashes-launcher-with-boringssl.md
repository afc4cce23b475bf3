# A mirror crashed a launcher that links BoringSSL

Found by an independent model tester.

**Symptom.** The launcher worked with routers, and died of SIGSEGV at its first request to an `https://` mirror.

**Cause.** libcurl was loaded into the launcher's symbol scope, so the system's `libssl` called some functions of BoringSSL.

**Fix.** If the launcher exports another TLS library, the system's is loaded with `RTLD_DEEPBIND`. libcurl always gets the launcher's allocator, because its `strdup` and `free` would
otherwise differ. The case also passes with jemalloc preloaded (one run).

| Rejected, without a run | Why |
|---|---|
| `RTLD_DEEPBIND` always | The sanitizers refuse it, and it bypasses preloaded libraries and allocators in launchers that have no conflict |
| `dlmopen` | A second libc shares the keys of thread-specific data with the first, and does not initialize the threads that the first starts |

The first version also used that flag beside another libcurl, which no case needed. An independent model tester showed that this ends a launcher with AddressSanitizer that links libcurl-gnutls.

**Tests.** `mirror_crashes_launcher_with_boringssl` and `sanitized_launcher_dies_at_mirror`.
