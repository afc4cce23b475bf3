"""Detects this fault: a revocation during a rotation of the network key is undone by the next restart of
the neighbor.

Expected: "A revocation is permanent" (docs/identities.md), so the parent refuses the stolen router.
CONTROL=1 rotates the origins first, and revokes with the new key.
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


def rotate_keys(daemons):
    for daemon in daemons:
        assign_identity(network.binary, daemon, "new-keys")
        reload_daemon(daemon)
    time.sleep(1)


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

rotate_keys([parent, stolen, *(origins if IS_CONTROL else [])])
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        "stolen",
        *(f"--origin={item}" for item in origins),
        "--network-key",
        "new-keys/network.key" if IS_CONTROL else "keys/network.key",
    )
)
rotate_keys([] if IS_CONTROL else origins)
wait_until(lambda: not is_stolen_router_connected(), 5)
was_connected = is_stolen_router_connected()
restart_daemon(parent)
require_condition(wait_until(lambda: get_status(parent)["routes"], 10), "the parent has no route")
is_connected = wait_until(is_stolen_router_connected, 12)
report_result(
    not is_connected,
    (
        f"the revoked router is a usable neighbor before the restart: {was_connected}, after it: "
        f"{is_connected}; revoked_nodes of an origin: {get_status(origins[0])['revoked_nodes']}"
    ),
)
