# The admin endpoint

**Problem.** The daemons and `fetch` are one program, and a fetch is timed from process start, so every shared library
of the admin endpoint delays every fetch.

Measured with hyperfine, 300 runs on a busy machine: an empty program that links libcrypto, spdlog, fmt and ISA-L, and

| Further libraries | Start to exit, mean and standard deviation |
|---|---|
| None | 6.2 ± 0.9 ms |
| cpp-httplib, which brings libssl, zlib and brotli | 10.0 ± 0.8 ms |
| civetweb, which prometheus-cpp's exposer uses | 6.3 ± 0.7 ms |
| libevent | 6.9 ± 0.6 ms |
| **libevent and prometheus-cpp's serializer** | 6.8 ± 0.8 ms |

libevent was chosen over civetweb because it needs no thread per connection: an incomplete request delays neither
other requests nor shutdown.

Counters are plain integers that belong to one worker. A scrape posts a task to each worker and adds up the results, so
the packet path has no atomic counters, and `/livez` fails when a worker's loop is blocked.

The endpoint is read-only. A bearer token for `prefetch` would have been a second secret, sent without TLS; `prefetch`
uses a face that the network key authenticates instead.

A configuration file with one key of 400,000 dotted components overflowed the stack of toml++, whose nesting limit
covers only arrays and inline tables. A minute of fuzzing did not find it, because its inputs are small. A size limit of
64 KiB was not enough: 32,000 components also crashed. The number of dots is limited to 8,192.

## Idle connections

1,050 idle connections took all 1,024 descriptors of an origin. libevent then retried `accept` on a whole core and logged
14.8 MB/s; the same load now takes 1% of a core. libevent 2.1 has no connection limit. Pausing the listener at a limit
would protect the store, but health checks would wait behind the idle connections, so a new connection closes the oldest.

## Health

`/healthz` stayed green on routers that no origin accepted. Load balancers already use that path, so it took the new
meaning, and liveness moved to `/livez`. A separate readiness path would have left every existing check green.
