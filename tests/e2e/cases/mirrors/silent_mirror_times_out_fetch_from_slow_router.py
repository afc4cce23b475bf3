"""A mirror that never responds makes a fetch time out, although its router alone completes that fetch.

Promise (docs/guarantees.md, P4): a fetch finishes while at least one path is live.
Trigger: the router needs about 14 s for a generation over its uplink, and the console's mirror accepts
requests without a response. The console cancels its request at the router each time that it tries the
mirror again.
Expected: exit 0. CONTROL=1 omits the mirror.
"""

import threading

from connectors import MirrorServer
from harness import report_result
from operations import wait_until_ready
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

studio = MirroredFile(size_bytes=260_000)
server = MirrorServer()
server.intercept_request = lambda handler: threading.Event().wait()
uplink = studio.network.add_link(studio.origins[0], 0.15, 50)
router = studio.network.start_router("remote", [uplink])
wait_until_ready(router, timeout_s=60)
fetch = studio.run_fetch(VERSION_NAME, [router] if IS_CONTROL else [router, server], OUTPUT, timeout_s=60)
report_result(studio.is_installed(), f"expected exit 0, got {fetch.format_outcome()}")
