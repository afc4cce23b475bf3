"""Detects this fault: after a restore of all origins, consoles miss a release, and exit 0 at the old version.

Trigger: the backup has a scheduled switch. `channel set --at-release` is repeated after the backup, which
changes only the channel's version. The origins are restored, and the parent router restarts with them. They
show the same target and the same switch as before, so no change seems to be lost. The name is then released.

Expected: a new console behind the edge router installs the released version. With CONTROL=1, the command is
not repeated.
"""

import shutil
import time

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from operations import (IS_CONTROL, run_fetch, run_rankcast, run_studio_command, stop_daemon,
                        wait_until_ready)
from origin_support import recover_history
from studio import generate_bytes, get_name, write_tree

network = create_network()
binary, channel, old_name, new_name = network.binary, get_name("stable"), get_name("1.9"), get_name("2.0")
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)


def require_command(*arguments):
    return require_success(run_studio_command(binary, origins, *arguments))


def list_channel_targets():
    channels = require_success(run_rankcast(binary, "list", "--via", origins[0])).result["channels"]
    return [row["name"] for row in channels]


require_command("publish", write_tree("old", {"game.pak": generate_bytes(1)}), old_name)
require_command("channel", "set", channel, old_name)
require_command("publish", write_tree("new", {"game.pak": generate_bytes(2)}), new_name, "--embargo")
require_command("channel", "set", channel, new_name, "--at-release")
for origin in origins:
    run_tool(f"cp -a {origin.store} backup-{origin.label}")
if not IS_CONTROL:
    require_command("channel", "set", channel, new_name, "--at-release")
require_success(run_fetch(binary, [edge], channel, "earlier-console"))

for daemon in (*origins, parent):
    stop_daemon(daemon)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for daemon in (*origins, parent):
    daemon.start_process()
wait_until_ready(*origins, parent, edge)
recover_history(origins)
switch = require_command("channel", "history", channel).result["changes"][-1]
require_condition(switch["scheduled"] and switch["name"] == new_name, f"expected the switch, got {switch}")

require_command("release", new_name)
require_condition(wait_until(lambda: list_channel_targets() == [new_name], 10), "the origins do not switch")
time.sleep(3)
run_tool("mkdir console")
fetch = run_fetch(binary, [edge], channel, "console/game")
report_result(fetch.result.get("name") == new_name,
              f"expected {new_name}, got {fetch.result.get('name')} with {fetch.format_outcome()}, and "
              f"confirmed_by_origins {fetch.result.get('confirmed_by_origins')}")
