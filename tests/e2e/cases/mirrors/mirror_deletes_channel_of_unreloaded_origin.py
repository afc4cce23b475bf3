"""`mirror` deletes a live channel and exits 0, if the origin that lists the names does not trust the
channel's key yet.

Promise: docs/mirrors.md, a run exports each released name that `--trust` covers, with its channels;
docs/deployment.md, nodes can reload in any order.
Trigger: 2 of 3 origins have reloaded a new publisher key, with which the channel is set. The third origin is
the nearest to the host of `mirror`.
Expected: the mirror has the channel, as the router does. With CONTROL=1, all origins have reloaded.
"""

import time

from connectors import MirroredNetwork, MirrorServer
from harness import report_result, require_success
from studio import IS_CONTROL

studio = MirroredNetwork({"new": None}, origin_count=3)
if not IS_CONTROL:
    studio.origins[0].reload_trust(["keys"])
studio.require_command("publish", studio.network.create_source(100_000), "/game/1.0")
studio.require_command("channel", "set", "/game/stable", "/game/1.0")
require_success(studio.run_mirror())
studio.require_command("channel", "set", "/game/stable", "/game/1.0", key_directory="new")
require_success(studio.run_fetch("/game/stable", [studio.router], "probe"))
time.sleep(2)
distant_links = [studio.network.add_link(origin, 100, 100) for origin in studio.origins[1:]]
mirror = studio.run_mirror(origins=[studio.origins[0], *distant_links])
fetch = studio.run_fetch("/game/stable", [MirrorServer()], "output", timeout_s=3)
report_result(
    fetch.exit_code == 0,
    f"`mirror` exited {mirror.exit_code} with removed_records {mirror.result.get('removed_records')}; "
    f"expected a fetch with exit 0, got {fetch.format_outcome()}",
)
