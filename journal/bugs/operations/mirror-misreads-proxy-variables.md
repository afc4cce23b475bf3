# Mirrors read the proxy variables differently from routers

Found by an independent model tester (mirrors and proxies), with real processes.

**Symptom.** A mirror was unreachable if `https_proxy` was blank or had a surrounding space or a carriage return, and `no_proxy` was ignored with a
carriage return, `*.DOMAIN`, or `*` in a list. With an unencoded `@` and `/` in the password, the error showed a part of it as the proxy's host.

**Cause.** libcurl parsed the variables itself.

**Fix.** It gets the parsed proxy and a converted `no_proxy` list. It still reads a variable that the client cannot parse, for SOCKS, and then a
failed lookup does not name the host.

**Cost.** None.

**Tests.** `test_proxy_variables_apply` and `ProxySettingsTest.ConvertsTheNoProxyListForLibcurl`.
