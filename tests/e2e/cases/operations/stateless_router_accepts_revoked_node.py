"""Detects this fault: a router without --state-directory or --disk-cache accepts a revoked node after a
restart.

Expected: the parent refuses both revoked identities, or does not start without a state directory. With
CONTROL=1, the parent has a state-directory.
"""

import time

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import (
    IS_CONTROL,
    assign_identity,
    enroll_node,
    get_status,
    restart_daemon,
    run_rankcast,
    stop_daemon,
    wait_until_ready,
)


def is_stolen_router_connected():
    return any(
        neighbor["name"] == "stolen" and neighbor["state"] == "usable"
        for neighbor in get_status(parent)["neighbors"]
    )


network = create_network()
origins = network.start_origins(2)
parent = network.add_router("parent", origins, {"state-directory": "parent/state"} if IS_CONTROL else {})
stolen = network.add_router("stolen", [parent])
for router in (parent, stolen):
    assign_identity(network.binary, router)
    try:
        router.start_process()
    except ChildProcessError as error:
        require_condition("state-directory" in str(error), str(error))
        report_result(True, "a router with an identity does not start without a state directory")
publisher_identity = enroll_node(network.binary, "stolen-publisher", "publisher")
wait_until_ready(*origins, parent, stolen)
for name in ("stolen", "stolen-publisher"):
    require_success(
        run_rankcast(
            network.binary,
            "revoke",
            name,
            *(f"--origin={origin}" for origin in origins),
            "--network-key",
            "keys/network.key",
        )
    )
require_condition(
    wait_until(lambda: not is_stolen_router_connected(), 5), "the revocation did not end the session"
)
time.sleep(1)

for origin in origins:
    stop_daemon(origin)
restart_daemon(parent)
is_connected = wait_until(is_stolen_router_connected, timeout_s=15)
drain = run_rankcast(
    network.binary, "drain", "--router", parent, "--identity", publisher_identity, "--timeout", 3
)
report_result(
    not is_connected and drain.exit_code != 0,
    (
        f"the revoked router is a usable neighbor: {is_connected}; a drain with a revoked identity exited"
        f" {drain.exit_code}"
    ),
)
