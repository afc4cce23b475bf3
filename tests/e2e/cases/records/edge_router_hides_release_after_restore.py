"""Detects this fault: after all origins are restored, an edge router never shows an acknowledged release,
but reports /readyz 200.

Expected: the name is fetchable through the edge router. With CONTROL=1, the parent router keeps running.
"""

import shutil
import time

from harness import create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    get_admin_response,
    run_fetch,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)
from origin_support import recover_history

STAGED_NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(*origins, parent, edge)
run_command("publish", network.create_source(1_000_000), STAGED_NAME, "--embargo")
for origin in origins:
    stop_daemon(origin)
    shutil.copytree(origin.store, origin.directory / "backup")
    origin.start_process()
    wait_until_ready(origin)

run_command("release", STAGED_NAME, "--at", "2100-03-01T17:00:00Z")
run_command("release", STAGED_NAME, "--at", "2100-03-08T17:00:00Z")
time.sleep(1)
failed_daemons = origins if IS_CONTROL else [*origins, parent]
for daemon in failed_daemons:
    daemon.kill_process()
for origin in origins:
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
time.sleep(3)
for daemon in failed_daemons:
    daemon.start_process()
wait_until_ready(*origins, parent, edge)
recover_history(origins)

run_command("release", STAGED_NAME)
time.sleep(2)
require_success(run_fetch(network.binary, [parent], STAGED_NAME, "via-parent"))
time.sleep(20)
fetch = run_fetch(network.binary, [edge], STAGED_NAME, "via-edge", timeout_s=15)
report_result(
    fetch.exit_code == 0,
    (
        f"the edge router has /readyz {get_admin_response(edge, '/readyz')[0]}; expected exit 0 "
        f"after the release, got {fetch.format_outcome()}"
    ),
)
