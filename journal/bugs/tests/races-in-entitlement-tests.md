# Three races in the tests of entitlements

An independent model tester found them by reading. None was seen to fail.

| Test | Race | Repair |
|---|---|---|
| `test_fetch_renews_its_token_or_resumes_with_a_new_one` | A token of 2 s could expire before the relay blocked. Queued answers then reached the relay's limit, and the fetch exited 8 before the test renewed the token | An attempt counts only if the relay has blocked before the expiry |
| `test_restarted_router_keeps_its_disk_cache_restricted_without_origins` | It waited for 8 writes to the disk cache, but the fetch without origins needs 9, with the hash page | It waits for 9 |
| `test_channels_deltas_embargoes_and_preloads` | It expected a fetch without any slice, although the router could still send the previous target of the channel first | It first waits for the channel at that router |
