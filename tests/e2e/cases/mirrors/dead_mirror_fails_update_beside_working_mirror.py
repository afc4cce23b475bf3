"""An update exits 3 if one of two mirrors is down, although the other has the whole version.

Promise: BRIEF, a fetch with a live path finishes; docs/mirrors.md, several mirrors work at once.
Trigger: one mirror serves the version's record, and then answers each request with 503. The update looks up
a name that no mirror has. The working mirror answers 404, but the other makes each repetition an error.
Expected: exit 0. CONTROL=1 omits the mirror that is down.
"""

import shutil

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success
from operations import read_tree
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

studio = MirroredNetwork()
data = generate_bytes(1)
studio.require_command("publish", write_tree("first", {"data": data}), "/game/1.0")
source = write_tree("second", {"data": flip_scattered_bits(data, 5)})
studio.require_command("publish", source, "/game/2.0", "--base", "/game/1.0")
studio.require_command("unpublish", "/game/1.0")
require_success(studio.run_mirror())
shutil.copytree("first", "output")
failing_server = MirrorServer()


def fail_later_requests(handler):
    if len(failing_server.requested_paths) == 1:
        return False
    handler.send_body(503)
    return True


failing_server.intercept_request = fail_later_requests
paths = [MirrorServer()] + ([] if IS_CONTROL else [failing_server])
fetch = studio.run_fetch("/game/2.0", paths, "output", timeout_s=10)
report_result(read_tree("output") == read_tree(source), f"expected exit 0, got {fetch.format_outcome()}")
