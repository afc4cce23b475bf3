"""A stalled fetch does not look its mirror up again for 60 s, so it misses the failover of a CDN.

Promise: docs/fetching.md (docs/guarantees.md, P3), a fetch survives a changed DNS answer.
Trigger: the mirror's address refuses connections at the start. After 2 s, DNS has a working address, with a
TTL of 1 s.
Expected: exit 0 within the default timeout. CONTROL=1 does the same with a router.
"""

import time

from harness import report_result
from platform_support import (
    IS_CONTROL,
    MIRROR_HOST,
    OUTPUT,
    VERSION_NAME,
    BoundMirrorServer,
    DnsServer,
    MirroredFile,
)

studio = MirroredFile()
dns_server = DnsServer("127.0.0.2")
BoundMirrorServer("127.0.0.1", 8080)
path = f"{MIRROR_HOST}:{studio.router.port}" if IS_CONTROL else f"http://{MIRROR_HOST}:8080"
fetch = studio.start_fetch(VERSION_NAME, [path], OUTPUT, timeout_s=60)
time.sleep(2)
dns_server.address, change_time = "127.0.0.1", time.monotonic()
fetch.wait_for_exit()
query_count = sum(query_time > change_time for query_time in dns_server.query_times)
report_result(
    studio.is_installed(),
    f"{query_count} queries after the change; expected exit 0, got {fetch.format_outcome()}",
)
