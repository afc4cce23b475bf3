"""While a router has no origin, an update keeps the dropped files of its base for good, with exit 0.

Promise (docs/components.md): without a record, a fetch compares the files with the earlier public versions,
and replaces the first one that matches; (docs/guarantees.md, P3) a partition only delays a fetch.
Trigger: another downloader has installed 1.0. The router has cached 2.0 and answers every lookup, but
cannot supply what identifies 1.0. The console also has a current mirror.
Expected: the dropped file is gone after this fetch and one after the outage. CONTROL=1 omits the outage.
"""

import shutil

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_condition, require_success, wait_until
from operations import is_ready, read_tree, wait_until_ready
from studio import IS_CONTROL, generate_bytes, write_tree

studio = MirroredNetwork()
studio.require_command(
    "publish", write_tree("first", {"data": generate_bytes(1), "dropped": generate_bytes(2)}), "/game/1.0")
source = write_tree("second", {"data": generate_bytes(3)})
studio.require_command("publish", source, "/game/2.0", "--base", "/game/1.0")
require_success(studio.run_mirror())
uplink = studio.network.add_link(studio.origins[0], 1000, 2)
router = studio.network.start_router("remote", [uplink])
wait_until_ready(router)
require_success(studio.run_fetch("/game/2.0", [router], "other-console", timeout_s=60))
if not IS_CONTROL:
    uplink.kill_process()
    require_condition(wait_until(lambda: not is_ready(router), 60), "the router still has a route")
shutil.copytree("first", "output")
fetch = studio.run_fetch("/game/2.0", [router, MirrorServer()], "output", timeout_s=60)
require_success(studio.run_fetch("/game/2.0", [studio.router], "output", timeout_s=60))
report_result(
    read_tree("output") == read_tree(source),
    f"expected only the files of 2.0, got {sorted(read_tree('output'))} after {fetch.format_outcome()[:200]}",
)
