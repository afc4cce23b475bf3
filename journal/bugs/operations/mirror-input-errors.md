# Unclear results for wrong input to mirrors

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** `mirror ""` exited 1 with an exception's text. A mistyped `PREFIX`, or a `--trust` with another prefix, emptied the mirror without a
warning. An empty `SSL_CERT_FILE` failed every request. A mirror's URL with a `/` in its password was accepted, and errors showed it.

**Cause.** Missing checks.

**Fix.** The first exits 2, and the second warns; it cannot fail, because the unpublish of the last name must empty the mirror too. An empty
`SSL_CERT_FILE` is ignored. A URL with an `@` anywhere exits 2.

**Cost.** An `@` in the path of a mirror must be written as `%40`.

**Tests.** `test_sync_refuses_foreign_directories_and_keys` has the first.
