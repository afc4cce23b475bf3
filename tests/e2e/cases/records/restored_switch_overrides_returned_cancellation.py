"""Detects this fault: after a restore of all origins, a cancelled switch replaces the channel's later change.

Trigger: the backup has a scheduled switch and a release time. `channel set` then cancels the switch, and a
console installs the channel. The origins are restored after the release time. The router, which has the
record of that `channel set`, is paused until 2 s after the origins are ready.

Expected: the channel stays on the target of `channel set`, and the console can fetch it. With CONTROL=1, the
router is not paused.
"""

import shutil
import signal
import time

from harness import (create_network, report_result, require_condition, require_success, require_trigger,
                     run_tool)
from operations import IS_CONTROL, run_fetch, run_rankcast, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history
from studio import format_time, generate_bytes, get_name, write_tree

network = create_network()
binary, channel = network.binary, get_name("stable")
old_name, hotfix_name, new_name = map(get_name, ("1.9", "1.9.1", "2.0"))
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)


def require_command(*arguments):
    return require_success(run_studio_command(binary, origins, *arguments))


def list_channel_targets(node):
    channels = require_success(run_rankcast(binary, "list", "--via", node)).result["channels"]
    return [row["name"] for row in channels]


require_command("publish", write_tree("old", {"game.pak": generate_bytes(1)}), old_name)
require_command("publish", write_tree("hotfix", {"game.pak": generate_bytes(2)}), hotfix_name)
require_command("publish", write_tree("new", {"game.pak": generate_bytes(3)}), new_name, "--embargo")
require_command("channel", "set", channel, old_name)
require_command("channel", "set", channel, new_name, "--at-release")
release_time = time.time() + 5
require_command("release", new_name, "--at", format_time(release_time))
time.sleep(0.5)
for origin in origins:
    run_tool(f"cp -a {origin.store} backup-{origin.label}")
require_command("channel", "set", channel, hotfix_name)
require_trigger(time.time() < release_time, "`channel set` ended after the release time")
run_tool("mkdir console")
require_success(run_fetch(binary, [router], channel, "console/game"))
time.sleep(max(0, release_time + 1 - time.time()))
require_condition(list_channel_targets(router) == [hotfix_name], "the switch has not been cancelled")

if not IS_CONTROL:
    router.process.send_signal(signal.SIGSTOP)
for origin in origins:
    stop_daemon(origin)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for origin in origins:
    origin.start_process()
wait_until_ready(*origins)
time.sleep(2)
router.process.send_signal(signal.SIGCONT)
time.sleep(6)
recover_history(origins)
targets = [list_channel_targets(node) for node in (*origins, router)]
fetch = run_fetch(binary, [router], channel, "console/game")
report_result(fetch.result.get("name") == hotfix_name and targets == [[hotfix_name]] * 4,
              f"expected {hotfix_name}, got {fetch.result.get('name')} with {fetch.format_outcome()}; the "
              f"origins and the router list {targets}")
