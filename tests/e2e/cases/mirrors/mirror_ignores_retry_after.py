"""A console ignores Retry-After, so a rate limiter that counts refused requests never serves it again.

Promise: docs/mirrors.md, a mirror is "any web server, object store or CDN"; RFC 9110, 10.2.3.
Trigger: from the first request for content, the server sends status 429 and "Retry-After: 10" until the
console has sent no request for 10 s.
Expected: exit 0 within the default timeout. CONTROL=1 ends the block 10 s after its start.
"""

import time

from connectors import MirrorServer
from harness import report_result
from platform_support import IS_CONTROL, MirroredFile

BLOCK_DURATION_S = 10
refusal_times = []


def limit_requests(handler):
    now = time.monotonic()
    is_blocked = (
        now < refusal_times[0 if IS_CONTROL else -1] + BLOCK_DURATION_S
        if refusal_times
        else (handler.path.startswith("/content/"))
    )
    if is_blocked:
        refusal_times.append(now)
        handler.send_body(429, headers={"Retry-After": BLOCK_DURATION_S})
    return is_blocked


studio = MirroredFile()
server = MirrorServer()
server.intercept_request = limit_requests
fetch = studio.fetch_file(server, timeout_s=60)
report_result(
    studio.is_installed(),
    f"{len(refusal_times)} refused requests; expected exit 0, got {fetch.format_outcome()}",
)
