"""After one status 503, a fetch uses only the mirror's unreachable address, until a connect timeout of 10 s.

Promise: BRIEF, a fetch with a live path finishes; docs/mirrors.md, HTTP.
Trigger: the mirror's name has two addresses, and SYNs to the second are lost, as on a host with broken IPv6.
The first address answers three requests with status 503.
Expected: exit 0 with a timeout of 30 s. CONTROL=1 lets the second address refuse connections.
"""

import socket

from harness import report_result
from platform_support import IS_CONTROL, MIRROR_HOST, BoundMirrorServer, MirroredFile, add_host_addresses

studio = MirroredFile()
first_address, second_address = add_host_addresses(MIRROR_HOST)
server = BoundMirrorServer(first_address, 8080)
if not IS_CONTROL:
    # Linux drops the SYNs to a listener whose queue is full.
    listener = socket.create_server((second_address, 8080), backlog=0)
    queued_connection = socket.create_connection((second_address, 8080))


def fail_first_requests(handler):
    if len(server.requested_paths) > 3:
        return False
    handler.send_body(503)
    return True


server.intercept_request = fail_first_requests
fetch = studio.fetch_file(f"http://{MIRROR_HOST}:8080", timeout_s=30)
report_result(
    studio.is_installed(),
    f"after {len(server.requested_paths)} requests, expected exit 0, got {fetch.format_outcome()}",
)
