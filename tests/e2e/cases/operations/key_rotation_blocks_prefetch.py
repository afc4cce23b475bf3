"""Detects this fault: after a publisher key is replaced, `prefetch` of the live version never completes.

Expected: exit 0. With CONTROL=1, the old key stays trusted.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    reload_daemon,
    run_fetch,
    run_rankcast,
    run_studio_command,
    wait_until_ready,
)
from tree_network import generate_bytes, write_tree

LIVE_NAME, WITHDRAWN_NAME = "/cilverne/starfall/1.9", "/cilverne/starfall/2.0"


def reload_trust(key_directories):
    for daemon in (*origins, router):
        reload_daemon(daemon, trust=[f"{directory}/publisher.pub" for directory in key_directories])
    time.sleep(1)


network = create_network()
network.generate_keys("new-keys")
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
asset = generate_bytes("asset", 3_000_000)
for arguments in (
    ["publish", write_tree("live", {"asset": asset}), LIVE_NAME],
    [
        "publish",
        write_tree("next", {"asset": generate_bytes("change") + asset[100_000:]}),
        WITHDRAWN_NAME,
        "--base",
        LIVE_NAME,
    ],
    ["unpublish", WITHDRAWN_NAME],
):
    require_success(run_studio_command(network.binary, origins, *arguments))

reload_trust(["keys", "new-keys"])
require_success(
    run_studio_command(
        network.binary,
        origins,
        "publish",
        "live",
        LIVE_NAME,
        "--trust",
        "keys/publisher.pub",
        key_directory="new-keys",
    )
)
reload_trust(["keys", "new-keys"] if IS_CONTROL else ["new-keys"])
require_success(run_fetch(network.binary, [router], LIVE_NAME, "output", key_directories=["new-keys"]))

survey_arguments = [LIVE_NAME, "--via", origins[0], *NETWORK_KEY_ARGUMENTS]
prefetch = run_rankcast(network.binary, "prefetch", "--all", "--quiet", "--timeout", 10, *survey_arguments)
total = require_success(run_rankcast(network.binary, "rollout", *survey_arguments)).result["total"]
report_result(
    prefetch.exit_code == 0,
    (
        f"expected exit 0, got {prefetch.format_outcome()}; rollout has warm_router_count "
        f"{total['warm_router_count']}"
    ),
)
