"""Detects this fault: `revoke` exits 0, but a node that has got its identity by a reload stays connected
and keeps serving.

Expected: after the revocation, the router fails /healthz, and has no usable neighbor. With CONTROL=1, the
daemons are restarted instead of reloaded.
"""

import time

from harness import NAME, create_network, report_result, require_success, wait_until
from operations import (
    IS_CONTROL,
    assign_identity,
    enroll_node,
    get_admin_response,
    get_status,
    reload_daemon,
    restart_daemon,
    run_fetch,
    run_rankcast,
    run_studio_command,
    wait_until_ready,
)


def count_usable_neighbors(daemon):
    return sum(neighbor["state"] == "usable" for neighbor in get_status(daemon)["neighbors"])


network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge-17", origins, {"state-directory": "edge-17/state"})
wait_until_ready(*origins, router)

network.generate_keys("new-keys")
for daemon in (*origins, router):
    assign_identity(network.binary, daemon, "new-keys")
    (restart_daemon if IS_CONTROL else reload_daemon)(daemon)
time.sleep(1)
wait_until_ready(*origins, router)

require_success(
    run_rankcast(
        network.binary,
        "revoke",
        "edge-17",
        *(f"--origin={origin}" for origin in origins),
        "--network-key",
        "new-keys/network.key",
    )
)
wait_until(lambda: count_usable_neighbors(router) == 0, timeout_s=10)
credentials = ("--identity", enroll_node(network.binary, "release", "publisher", "new-keys"))
require_success(
    run_studio_command(
        network.binary, origins, "publish", network.create_source(1_000_000), NAME, credentials=credentials
    )
)
fetch = run_fetch(network.binary, [router], NAME, "output", timeout_s=3)
status = get_status(router)
report_result(
    count_usable_neighbors(router) == 0,
    (
        f"expected no usable neighbor, got {count_usable_neighbors(router)} (identity {status['identity']},"
        f" revoked_nodes {status['revoked_nodes']}, /healthz {get_admin_response(router, '/healthz')[0]}); a"
        f" fetch of a later publication through the revoked router exited {fetch.exit_code}"
    ),
)
