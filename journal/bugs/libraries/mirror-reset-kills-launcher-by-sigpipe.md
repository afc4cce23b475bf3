# A TCP reset killed the launcher by SIGPIPE

Found by an independent model tester.

**Symptom.** With a libcurl before 7.87, one reset from an HTTPS mirror ended the launcher.

**Cause.** With `CURLOPT_NOSIGNAL`, those versions let OpenSSL write to the socket without `MSG_NOSIGNAL`.

**Fix.** `run_curl_calls` blocks and discards the signal around every call that can write, on whichever thread makes it. That costs four system calls per `curl_multi_perform`.

**Test.** `mirror_reset_kills_launcher_by_sigpipe`.
