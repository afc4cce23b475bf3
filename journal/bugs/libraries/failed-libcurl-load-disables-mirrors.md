# One failed load of libcurl disabled all mirrors

Found by an independent model tester.

**Symptom.** If descriptors were exhausted at the first request to a mirror, no later fetch of the process could use a mirror or a proxy.

**Cause.** A static kept the first result, also an error.

**Fix.** Only a success is kept.

**Test.** `failed_libcurl_load_disables_mirrors`.
