"""After one failed request, a fetch from a mirror times out although its other connections receive data all
the time.

Promise: P4 (docs/guarantees.md), a fetch with a live path finishes; `--timeout` is the longest time without
progress (docs/cli.md).
Trigger: the mirror answers one request with status 503, on a link where the other 7 connections need longer
than `--timeout` for their first generations. That is 800 kbit/s and 8 s here, and below 240 kbit/s with the
default of 60 s.
Expected: exit 0. CONTROL=1 omits the status 503.
"""

from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import hash_file, report_result, require_success
from studio import IS_CONTROL

FAILED_REQUEST_INDEX = 4

studio = MirroredNetwork()
source = studio.network.create_source(8 << 18)
studio.require_command("publish", source, "/game/1.0")
require_success(studio.run_mirror())
server = MirrorServer(bytes_per_second=100_000)
data_request_indexes = iter(range(1_000_000))


def fail_one_request(handler):
    if IS_CONTROL or not handler.path.endswith("/0") or next(data_request_indexes) != FAILED_REQUEST_INDEX:
        return False
    handler.send_body(503)
    return True


server.intercept_request = fail_one_request
fetch = studio.start_fetch("/game/1.0", [server], "output", timeout_s=8).wait_for_exit(120)
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)
