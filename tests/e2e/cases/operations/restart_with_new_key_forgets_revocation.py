"""Detects this fault: detects this fault: a router that gets the new network key by a restart, not by a
reload, ignores the revocations in its own state directory, and admits the revoked router again.

Expected: "A revoked name stays revoked under the new key, at every node that has had the old one"
(docs/identities.md). CONTROL=1 reloads the parent before the restart.
"""

import time

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import (
    IS_CONTROL,
    assign_identity,
    get_status,
    reload_daemon,
    restart_daemon,
    run_rankcast,
    wait_until_ready,
)


def is_stolen_router_connected():
    return any(
        neighbor["name"] == "stolen" and neighbor["state"] == "usable"
        for neighbor in get_status(parent)["neighbors"]
    )


network = create_network()
network.generate_keys("new-keys")
origins = network.add_origins(2, {"peer": ["127.0.0.1:7000", "127.0.0.1:7001"]})
parent = network.add_router("parent", origins, {"state-directory": "parent/state"})
stolen = network.add_router("stolen", [parent], {"state-directory": "stolen/state"})
for daemon in (*origins, parent, stolen):
    assign_identity(network.binary, daemon)
    daemon.start_process()
wait_until_ready(*origins, parent, stolen)

assign_identity(network.binary, stolen, "new-keys")
reload_daemon(stolen)
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        "stolen",
        *(f"--origin={item}" for item in origins),
        "--network-key",
        "keys/network.key",
    )
)
require_condition(wait_until(lambda: not is_stolen_router_connected(), 5), "the revocation has no effect")
for daemon in (*origins, parent):
    assign_identity(network.binary, daemon, "new-keys")
    if daemon is not parent or IS_CONTROL:
        reload_daemon(daemon)
time.sleep(1)
restart_daemon(parent)
restart_daemon(stolen)
require_condition(wait_until(lambda: get_status(parent)["routes"], 10), "the parent has no route")
is_connected = wait_until(is_stolen_router_connected, 8)
report_result(
    not is_connected,
    (
        f"the revoked router is a usable neighbor: {is_connected}; revoked_nodes of the parent: "
        f"{get_status(parent)['revoked_nodes']}, of an origin: "
        f"{get_status(origins[0])['revoked_nodes']}"
    ),
)
