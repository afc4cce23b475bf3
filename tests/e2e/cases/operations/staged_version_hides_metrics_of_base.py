"""Detects this fault: publishing 1.10 with --base 1.9 removes every rankcast_name_* series of 1.9, which
consoles are still fetching.

Expected: rankcast_name_completed_fetches_total of 1.9 is 2 after two fetches. With CONTROL=1, the
successor is 2.0.
"""

import time

from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, get_admin_response, run_fetch, run_studio_command, wait_until_ready
from tree_network import generate_bytes, write_tree

LIVE_NAME = "/cilverne/starfall/1.9"
NEXT_NAME = "/cilverne/starfall/2.0" if IS_CONTROL else "/cilverne/starfall/1.10"


def fetch_and_list_series(output):
    require_success(run_fetch(network.binary, [router], LIVE_NAME, output))
    time.sleep(1)
    return [
        line
        for line in get_admin_response(router, "/metrics")[1].splitlines()
        if line.startswith("rankcast_name_completed_fetches_total") and f'"{LIVE_NAME}"' in line
    ]


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
files = {"asset": generate_bytes("asset", 3_000_000)}
require_success(run_studio_command(network.binary, origins, "publish", write_tree("live", files), LIVE_NAME))
require_condition(fetch_and_list_series("first"), "the first fetch has no series")
require_success(
    run_studio_command(
        network.binary,
        origins,
        "publish",
        write_tree("next", {**files, "patch": b"patch"}),
        NEXT_NAME,
        "--base",
        LIVE_NAME,
        "--embargo",
    )
)
series = fetch_and_list_series("second")
report_result(
    bool(series), f"expected a series for {LIVE_NAME} after the publish of {NEXT_NAME}, got {series}"
)
