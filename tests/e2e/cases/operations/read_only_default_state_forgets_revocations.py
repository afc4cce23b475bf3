"""Detects this fault: a router ignores its stored revocations if their default directory is read-only at
a restart.

Expected: a router reads its revocations "before it accepts a session" (docs/identities.md), or does not
start. CONTROL=1 leaves the volume writable.
"""

import os
import time
from pathlib import Path

from harness import create_network, mount_tmpfs, report_result, require_condition, require_success, run_tool
from harness import wait_until
from operations import IS_CONTROL, assign_identity, get_status, run_rankcast, stop_daemon, wait_until_ready


def is_stolen_router_connected():
    return any(
        neighbor["name"] == "stolen" and neighbor["state"] == "usable"
        for neighbor in get_status(parent)["neighbors"]
    )


network = create_network()
for variable_name, directory in (("HOME", "home"), ("XDG_STATE_HOME", "state")):
    Path(directory).mkdir()
    os.environ[variable_name] = os.path.abspath(directory)
os.environ.pop("STATE_DIRECTORY", None)
mount_tmpfs("state", 1 << 20)
origins = network.start_origins(2)
parent = network.add_router("parent", origins)
stolen = network.add_router("stolen", [parent], {"state-directory": "stolen/state"})
for router in (parent, stolen):
    assign_identity(network.binary, router)
    router.start_process()
wait_until_ready(parent, stolen)
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        "stolen",
        "--network-key",
        "keys/network.key",
        *(f"--origin={origin}" for origin in origins),
    )
)
require_condition(wait_until(lambda: not is_stolen_router_connected(), 5), "the session has not ended")
time.sleep(1)

for daemon in (*origins, parent):
    stop_daemon(daemon)
if not IS_CONTROL:
    run_tool("mount --no-mtab -o remount,ro state")
try:
    parent.start_process()
except ChildProcessError:
    report_result(True, "the router does not start with a read-only state directory")
is_connected = wait_until(is_stolen_router_connected, timeout_s=15)
report_result(not is_connected, f"the revoked router is a usable neighbor: {is_connected}")
