"""Detects this fault: after a restore of all origins, no console behind an edge router can fetch the channel.

Trigger: 1.1 is published and the channel is set to it after the backup. The origins are restored, and the
parent router restarts with them. The edge router keeps running. The origins list the channel with 1.0, which
all of them hold. The edge router forgets the lost name 1.1, but keeps the lost record that points to it.

Expected: a new console installs the listed target through the edge router, with or without a second
path. With CONTROL=1, the edge router restarts too.
"""

import shutil
import time

from harness import create_network, report_result, require_condition, require_success, run_tool
from operations import (IS_CONTROL, get_admin_response, run_fetch, run_rankcast, run_studio_command,
                        start_fetch, stop_daemon, wait_until_ready)
from origin_support import recover_history
from studio import generate_bytes, get_name, write_tree

network = create_network()
binary, channel = network.binary, get_name("stable")
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)


def ship_version(label):
    source = write_tree(f"build-{label}", {"game.pak": generate_bytes(label)})
    require_success(run_studio_command(binary, origins, "publish", source, get_name(label)))
    require_success(run_studio_command(binary, origins, "channel", "set", channel, get_name(label)))


ship_version("1.0")
for origin in origins:
    run_tool(f"cp -a {origin.store} backup-{origin.label}")
ship_version("1.1")
require_success(run_fetch(binary, [edge], channel, "earlier-console"))

restarted_daemons = [*origins, parent, *([edge] if IS_CONTROL else [])]
for daemon in restarted_daemons:
    stop_daemon(daemon)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for daemon in restarted_daemons:
    daemon.start_process()
wait_until_ready(*origins, parent, edge)
recover_history(origins)
time.sleep(3)
channels = require_success(run_rankcast(binary, "list", "--via", origins[0])).result["channels"]
require_condition([row["name"] for row in channels] == [get_name("1.0")], f"expected 1.0, got {channels}")

# Each console has its own directory, because the records of channels are saved beside the output.
fetches = []
for index, routers in enumerate(([edge], [edge, parent])):
    run_tool(f"mkdir console{index}")
    fetches.append(start_fetch(binary, routers, channel, f"console{index}/game", timeout_s=8))
single_path, two_paths = (fetch.wait_for_exit() for fetch in fetches)
report_result(single_path.exit_code == two_paths.exit_code == 0,
              f"expected exit 0, got {single_path.format_outcome()} via the edge router and "
              f"{two_paths.format_outcome()} via both, with /readyz {get_admin_response(edge, '/readyz')[0]}")
