# libcurl chose the addresses and proxies of a mirror

Found by an independent model tester.

**Symptom.** A mirror failed with slow DNS, after a changed answer, beside a failing first address, in an IPv6 range of `no_proxy`, and after a redirect to `http://`. `SSL_CERT_FILE` neither applied to a proxy nor replaced the system directory, and libcurl 8.10 ignored `source`. A tunnel stayed on a proxy address that answered 503.

**Cause.** libcurl had its own rules beside those of the routers' paths, and no result of an option was checked.

**Fix.** The client follows redirects, selects the proxy and resolves each host itself, with the lookup of the tunnels, and checks each option. libcurl gets all addresses that have not failed after a connection, so it still races IPv6 against IPv4. Rotating single addresses would cost 10 s at each unreachable one. A proxy URL with an unencoded delimiter no longer reaches libcurl. A mirror that has not answered yet has "no response" as its state, instead of "connected".

**Tests.** `ProxySettingsTest`, `slow_dns_blocks_mirror`, `mirror_ignores_changed_dns_answer`, `mirror_stays_on_failing_address`, `no_proxy_range_misses_ipv6_mirror`, `http_mirror_cannot_redirect`, `https_proxy_ignores_ssl_cert_file`, `ssl_cert_file_keeps_system_authorities`, `source_is_ignored_with_libcurl_8_10`, `deadline_waits_for_dns_with_other_libcurl`, `tunnel_stays_on_failing_proxy_address`, `proxy_refusal_blames_http_mirror`, `silent_mirror_is_reported_as_connected` and `mirror_accepts_missing_interface`.
