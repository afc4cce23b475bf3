"""Detects this fault: after a restore of all origins, a scheduled release never reaches an edge router.

Trigger: the backup has the release time. `release --at` is repeated with the same time after the backup. The
origins are restored, and the parent router restarts with them. They show the same schedule as before, so no
change seems to be lost, and they release the name on time.

Expected: a console behind the edge router installs the name. With CONTROL=1, the command is not repeated.
"""

import shutil
import time

from harness import create_network, report_result, require_success, require_trigger, run_tool
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history
from studio import format_time, generate_bytes, get_name, write_tree

network = create_network()
binary, name = network.binary, get_name("2.0")
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)


def require_command(*arguments):
    return require_success(run_studio_command(binary, origins, *arguments))


require_command("publish", write_tree("build", {"game.pak": generate_bytes(1)}), name, "--embargo")
release_time = time.time() + 11
require_command("release", name, "--at", format_time(release_time))
for origin in origins:
    run_tool(f"cp -a {origin.store} backup-{origin.label}")
if not IS_CONTROL:
    require_command("release", name, "--at", format_time(release_time))
require_success(run_fetch(binary, [edge], name, "earlier-console", "--preload"))

for daemon in (*origins, parent):
    stop_daemon(daemon)
for origin in origins:
    shutil.rmtree(origin.store)
    run_tool(f"cp -a backup-{origin.label} {origin.store}")
for daemon in (*origins, parent):
    daemon.start_process()
wait_until_ready(*origins, parent, edge)
recover_history(origins)
require_trigger(time.time() < release_time, "the restore has ended after the release time")

time.sleep(release_time + 2 - time.time())
require_success(run_fetch(binary, [parent], name, "reference", "--wait", "--deadline", 5))
fetch = run_fetch(binary, [edge], name, "game", "--wait", "--deadline", 8)
report_result(fetch.exit_code == 0, f"expected exit 0 after the release time, got {fetch.format_outcome()}")
