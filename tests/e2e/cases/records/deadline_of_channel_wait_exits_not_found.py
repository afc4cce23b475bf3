"""Detects this fault: `channel wait --deadline` exits 4 instead of 3 while the channel's target is
withdrawn.

Expected: exit 3. With CONTROL=1, the target stays published.
"""

import os

from harness import TRUST_ARGUMENTS, create_network, report_result, require_success
from builds import publish_build, run_rankcast, run_studio_command

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
publish_build(network, network.create_source(1000), "/game/1", origins)
require_success(run_studio_command(network, origins, "channel", "set", "/game/stable", "/game/1"))
if os.environ.get("CONTROL") != "1":
    require_success(run_studio_command(network, origins, "unpublish", "/game/1", "--force"))
wait = run_rankcast(
    network,
    "channel",
    "wait",
    "/game/stable",
    "--after",
    1,
    "--via",
    router,
    *TRUST_ARGUMENTS,
    "--deadline",
    3,
)
report_result(wait.exit_code == 3, f"channel wait: {wait.format_outcome()}")
