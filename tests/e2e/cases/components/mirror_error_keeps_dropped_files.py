"""A transient status 503 for a lookup makes an update keep the dropped files of the installed version, with
exit 0.

Promise: docs/components.md, in a directory without a record, a fetch compares the files with the earlier
public versions, and replaces the first one that matches.
Trigger: another downloader has installed 1.0. The mirror fails the first request for each record except that
of 2.0. The warning blames the publisher's statement, and a later fetch through a router does not remove the
file.
Expected: the dropped file is gone after both fetches. CONTROL=1 omits the status 503.
"""

import shutil

from connectors import MirroredNetwork, MirrorServer, get_record_path
from harness import report_result, require_success
from operations import read_tree
from studio import IS_CONTROL, flip_scattered_bits, generate_bytes, write_tree

studio = MirroredNetwork()
data = generate_bytes(1)
studio.require_command(
    "publish", write_tree("first", {"data": data, "dropped": generate_bytes(2)}), "/game/1.0"
)
source = write_tree("second", {"data": flip_scattered_bits(data, 5)})
studio.require_command("publish", source, "/game/2.0", "--base", "/game/1.0")
require_success(studio.run_mirror())
shutil.copytree("first", "output")
server = MirrorServer()


def fail_first_lookup(handler):
    is_lookup = handler.path.startswith("/names/") and not handler.path.endswith(
        get_record_path("/game/2.0").name
    )
    if IS_CONTROL or not is_lookup or server.requested_paths.count(handler.path) > 1:
        return False
    handler.send_body(503)
    return True


server.intercept_request = fail_first_lookup
fetch = studio.run_fetch("/game/2.0", [server], "output")
require_success(studio.run_fetch("/game/2.0", [studio.router], "output"))
report_result(
    read_tree("output") == read_tree(source),
    f"expected only the files of 2.0, got {sorted(read_tree('output'))} after {fetch.format_outcome()[:200]}",
)
