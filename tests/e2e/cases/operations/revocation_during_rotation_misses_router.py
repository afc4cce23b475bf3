"""Detects this fault: a revocation during a rotation of the network key never reaches a router that has
already reloaded.

Expected: once every other node has reloaded, the revoked router has no neighbor. With CONTROL=1, the
parent reloads last.
"""

import time

from harness import create_network, report_result, require_success, wait_until
from operations import (
    IS_CONTROL,
    assign_identity,
    get_admin_response,
    get_status,
    reload_daemon,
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
stolen = network.add_router("stolen", [parent])
for daemon in (*origins, parent, stolen):
    assign_identity(network.binary, daemon)
    daemon.start_process()
wait_until_ready(*origins, parent, stolen)

rotate_keys([] if IS_CONTROL else [parent])
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        "stolen",
        *(f"--origin={origin}" for origin in origins),
        "--network-key",
        "keys/network.key",
    )
)
time.sleep(1)
rotate_keys([*origins, parent] if IS_CONTROL else origins)
is_disconnected = wait_until(lambda: not is_stolen_router_connected(), timeout_s=15)
report_result(
    is_disconnected,
    (
        f"the revoked router is a usable neighbor of its parent: {not is_disconnected}; its /healthz is "
        f"{get_admin_response(stolen, '/healthz')[0]}"
    ),
)
