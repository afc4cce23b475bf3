# Passing HTTP proxies

A console whose network passes only a proxy got nothing: the TCP fallback connected directly. The case
`access/console_behind_http_proxy_cannot_fetch.py` shows it.

## Who opens the tunnel

Only the last option was built, so the others have no numbers.

| Option | For | Against |
|---|---|---|
| libcurl with `CONNECT_ONLY` | SOCKS, NTLM and `no_proxy` come with it | It owns the socket. Each platform's driver would have to adopt a foreign socket, and each attempt needs a thread or a second event loop. Version 7.88 does not tell whether it will use the proxy for a host, which the rate limit, the SYN probes and the unresolved names must know in advance |
| libcurl for the whole connection, with a relay thread | No change in the drivers | A copy and a thread switch per record, in the path whose delays the controller measures |
| **A `StreamSocket` around the platform's socket** | Interface binding, epoll and Winsock work unchanged, and tests need no sockets | A parser of one status line, and a matcher for `no_proxy`, which libcurl does not export |

libcurl parses the URL, and OpenSSL encodes the credentials. Mirrors leave everything to libcurl.

## Racing attempts

A face opens a connection every 0.25 s, because a kernel repeats a lost SYN only after 1 s. That gives 40 attempts in 10 s for each router, and 400 SYN
probes. A proxy is usually on the LAN, logs each request, and may lock an account after wrong passwords.

The limit is in `ProxyClient`, below the race: an attempt that is not due fails at once, without a packet. The race and its simulations thus stay unchanged.
With real processes, a fetch with a wrong password opened 6 connections to tinyproxy in 30 s. The cost is a return of up to 8 s after an outage.

## Names that only the proxy resolves

Endpoints are keyed by numeric address throughout. A router without one gets a placeholder in the discard-only prefix, which the TLS layer maps back to
the name, as it already did for the server name. The alternative was a name in `NetworkPath`, which is copied for each packet.
With a DNS server that never answers, a real fetch of 2 MB through tinyproxy took 1.1 s (one run).

## Details

- The tunnel socket must not watch for output while it awaits the response. TLS has a blocked ClientHello and the socket is writable, so the loop would spin.
- libcurl quotes an unusable proxy URL with its password, so the mirror replaces that message.
- `http://user:1234/x@host` is a valid URL whose port is the start of a password. It is refused, because messages show the port.
- A direct connection after a refusal would hide a wrong password, and ignore the administrator's intent. UDP remains direct, because the variables never applied to it.
