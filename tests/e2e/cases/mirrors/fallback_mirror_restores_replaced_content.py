"""A stale mirror replaces a name's current content by its withdrawn one, if the console's last fetch had no
mirror.

Promise: docs/mirrors.md, a mirror cannot return a console to an earlier version of any name.
Trigger: a name is unpublished and published again. The console installs it through a router, and its launcher
adds the mirror only once that router fails.
Expected: the output keeps the second content. CONTROL=1 gives the first fetch the mirror too.
"""

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success
from operations import read_tree
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork()
server = MirrorServer()
studio.require_command("publish", write_tree("first", {"data": generate_bytes(1)}), "/game/1.0")
require_success(studio.run_mirror())
studio.require_command("unpublish", "/game/1.0")
studio.require_command("publish", write_tree("second", {"data": generate_bytes(2)}), "/game/1.0")
require_success(
    studio.run_fetch("/game/1.0", [studio.router, server] if IS_CONTROL else [studio.router], "output")
)
require_condition(read_tree("output") == read_tree("second"), "the router did not supply the second content")
studio.router.kill_process()
fetch = studio.run_fetch("/game/1.0", [studio.router, server], "output", timeout_s=5)
has_second_content = read_tree("output") == read_tree("second")
report_result(
    has_second_content,
    (
        f"expected the second content, got the {'second' if has_second_content else 'first'},"
        f" {fetch.format_outcome()}"
    ),
)
