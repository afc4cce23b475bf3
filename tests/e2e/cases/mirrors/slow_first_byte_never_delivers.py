"""A mirror whose responses start after more than 5 s never delivers, whatever `--timeout` is.

Promise: P4 (docs/guarantees.md), a fetch with a live path finishes; docs/mirrors.md allows any CDN, and has
no such limit.
Trigger: the response for an object starts after 6 s, as at a CDN that first pulls the whole object, and drops
that pull if its client disconnects.
Expected: exit 0 with `--timeout 30`. With CONTROL=1, the delay is 3 s.
"""

import time
from pathlib import Path

from connectors import MirroredNetwork, MirrorServer
from harness import hash_file, report_result, require_success
from studio import IS_CONTROL

studio = MirroredNetwork()
source = studio.network.create_source(100_000)
studio.require_command("publish", source, "/game/1.0")
require_success(studio.run_mirror())
server = MirrorServer()


def delay_object(handler):
    if handler.path.startswith("/content/"):
        time.sleep(3 if IS_CONTROL else 6)
    return False


server.intercept_request = delay_object
fetch = studio.run_fetch("/game/1.0", [server], "output", timeout_s=30)
report_result(
    hash_file(Path("output")) == hash_file(source), f"expected exit 0, got {fetch.format_outcome()}"
)
