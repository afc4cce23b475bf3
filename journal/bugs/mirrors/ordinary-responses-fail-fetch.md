# Ordinary HTTP responses failed a fetch

Found by an independent model tester.

**Symptom.** A wider `Content-Range`, gzip, `Retry-After`, a first byte after 6 s, a rate limit between the records of a channel and its target, and a cached object with holes each gave exit 3. One status 403 cost a rollback its delta.

**Cause.** The client read no header field, sent none, and had one fixed timeout.

**Fix.** It follows the fields, doubles the timeout of the first bytes, repeats the request for a target, bypasses caches after a wrong object, and gives up an optional content only at the second refusal of one file.

**Tests.** `mirror_ignores_content_range`, `mirror_request_allows_content_coding`, `mirror_ignores_retry_after`, `slow_first_byte_never_delivers`, `rate_limited_mirror_never_resolves_channel`, `cdn_caches_object_with_holes` and `mirror_error_abandons_rollback_delta`.
