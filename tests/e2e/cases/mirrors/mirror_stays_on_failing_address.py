"""A fetch never tries the second address of its mirror while the first accepts connections and fails each
request.

Promise: docs/mirrors.md and docs/fetching.md, Paths: each address of a DNS name is an alternate.
Trigger: the mirror's name has two addresses. The first answers with status 503, and the second works.
Expected: exit 0. CONTROL=1 lets the first address refuse connections instead.
"""

from harness import report_result
from platform_support import (
    IS_CONTROL,
    MIRROR_HOST,
    BoundMirrorServer,
    MirroredFile,
    add_host_addresses,
    send_status,
)

studio = MirroredFile()
first_address, second_address = add_host_addresses(MIRROR_HOST)
if not IS_CONTROL:
    BoundMirrorServer(first_address, 8080).intercept_request = send_status(503)
working_server = BoundMirrorServer(second_address, 8080)
fetch = studio.fetch_file(f"http://{MIRROR_HOST}:8080", timeout_s=20)
report_result(
    studio.is_installed(),
    (
        f"the working address had {len(working_server.requested_paths)} requests; "
        f"expected exit 0, got {fetch.format_outcome()}"
    ),
)
