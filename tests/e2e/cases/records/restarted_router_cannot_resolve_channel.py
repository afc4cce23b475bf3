"""Detects this fault: a restarted router serves a name at once, but a channel only after its whole
catalog has loaded.

Expected: the fetch of the channel exits 0. With CONTROL=1, the console fetches the channel's target by
its name.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import create_network, mount_tmpfs, report_result, require_success
from builds import publish_build, run_studio_command

network = create_network()
origins = network.add_origins(2)
for origin in origins:
    mount_tmpfs(origin.directory, 200_000_000)
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
sources = [network.create_source(100) for _ in range(600)]
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda source: publish_build(network, source, f"/archive/{source}", origins), sources))
publish_build(network, network.create_source(100_000), "/game/1", origins)
require_success(run_studio_command(network, origins, "channel", "set", "/game/stable", "/game/1"))
router = network.start_router("edge", [network.add_link(origin, 100, 600) for origin in origins])
time.sleep(3)
name = "/game/1" if os.environ.get("CONTROL") == "1" else "/game/stable"
fetch = network.fetch_name(name, [f"{router},pinned"], timeout_s=6)
report_result(fetch.exit_code == 0, f"fetch of {name}: {fetch.format_outcome()}")
