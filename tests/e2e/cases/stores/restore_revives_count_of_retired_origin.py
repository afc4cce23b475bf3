"""Detects this fault: a restored origin counts a retired one, so the loss of one of 3 origins blocks changes.

Trigger: a fourth origin is added and another is retired, both as the manual says. A backup is made while
the new origin copies the content, before the others restart with its count. It is restored afterwards.

Expected: with `--origin-count 3` on all origins, `channel set` exits 0 while one of them is down.
With CONTROL=1, the backup precedes the start of the new origin.
"""

import shutil

from harness import NAME, create_network, report_result, require_condition, run_tool, wait_until
from operations import (IS_CONTROL, get_status, restart_daemon, run_studio_command, stop_daemon,
                        wait_until_ready)
from origin_support import start_mesh

network = create_network()
restored, stopped, retired, added = network.add_origins(4, {"origin-count": 3})
initial_origins, final_origins = [restored, stopped, retired], [restored, stopped, added]


def restart_with_count(origins, origin_count):
    for origin in origins:
        origin.settings["origin-count"] = origin_count
        restart_daemon(origin)
        wait_until_ready(origin)


def get_origin_count(origin):
    return get_status(origin)["voting"]["origin_count"]


start_mesh(initial_origins)
network.publish_content(100_000, initial_origins)
if IS_CONTROL:
    run_tool(f"cp -a {restored.store} backup")
added.settings.update({"origin-count": 4, "peer": list(map(str, initial_origins))})
added.start_process()
wait_until_ready(added)
require_condition(wait_until(lambda: get_origin_count(restored) == 4, 10), "the new origin is not counted")
if not IS_CONTROL:
    run_tool(f"cp -a {restored.store} backup")
restart_with_count(initial_origins, 4)
stop_daemon(retired)
restart_with_count(final_origins, 3)
require_condition(set(map(get_origin_count, final_origins)) == {3}, "the retirement has not ended")

stop_daemon(restored)
shutil.rmtree(restored.store)
run_tool(f"cp -a backup {restored.store}")
restored.start_process()
wait_until_ready(restored)
restart_with_count(final_origins, 3)

stop_daemon(stopped)
command = run_studio_command(network.binary, [restored, added], "channel", "set", "/cilverne/starfall/stable",
                             NAME, timeout_s=4)
report_result(command.exit_code == 0,
              f"expected exit 0, got {command.format_outcome()}, with a count of "
              f"{get_origin_count(restored)} on the restored origin")
