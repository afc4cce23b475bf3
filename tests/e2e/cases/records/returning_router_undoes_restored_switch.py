"""Detects this fault: after a restore of all origins, a returning router undoes the switch of a release.

Trigger: the backup has a scheduled switch. `channel set --at-release` is repeated after the backup, which
changes only the channel's version. A router is paused, and the origins are restored. They show the same
switch as before, and make it at the release. The router then continues, and offers its lost record.

Expected: the channel stays on the released version. With CONTROL=1, the command is not repeated.
"""

import shutil
import signal

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from operations import (IS_CONTROL, run_fetch, run_rankcast, run_studio_command, stop_daemon,
                        wait_until_ready)
from origin_support import recover_history
from studio import generate_bytes, get_name, write_tree

network = create_network()
binary, channel, old_name, new_name = network.binary, get_name("stable"), get_name("1.9"), get_name("2.0")
origins = network.start_origins(3)
router, paused = (network.start_router(label, origins) for label in ("router", "paused"))
wait_until_ready(*origins, router, paused)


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
require_success(run_fetch(binary, [paused], channel, "earlier-console"))
paused.process.send_signal(signal.SIGSTOP)

for daemon in (*origins, router):
    stop_daemon(daemon)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for daemon in (*origins, router):
    daemon.start_process()
wait_until_ready(*origins, router)
recover_history(origins)
switch = require_command("channel", "history", channel).result["changes"][-1]
require_condition(switch["scheduled"] and switch["name"] == new_name, f"expected the switch, got {switch}")

require_command("release", new_name)
require_condition(wait_until(lambda: list_channel_targets() == [new_name], 10), "the origins do not switch")
paused.process.send_signal(signal.SIGCONT)
wait_until(lambda: list_channel_targets() != [new_name], 4)
run_tool("mkdir console")
fetch = run_fetch(binary, [router, paused], channel, "console/game")
report_result(fetch.result.get("name") == new_name,
              f"expected {new_name}, got {fetch.result.get('name')} with {fetch.format_outcome()}; the "
              f"origins list {list_channel_targets()}")
