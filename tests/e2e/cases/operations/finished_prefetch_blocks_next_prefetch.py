"""Detects this fault: detects this fault: `prefetch` says that a content does not fit a cache that it
fits, because a finished `prefetch --all` of another name still protects its generations.

Expected: both exit 0. CONTROL=1 waits 17 s between them.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, wait_until_ready

LIVE_NAME, NEXT_NAME = "/cilverne/starfall/1", "/cilverne/starfall/2"

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"cache-size": "64MiB"})
wait_until_ready(*origins, router)
for name in (LIVE_NAME, NEXT_NAME):
    require_success(network.publish_file(network.create_source(50_000_000), name, origins))
for _ in range(3):
    require_success(network.fetch_name(LIVE_NAME, [router]))
arguments = ["--all", "--quiet", "--via", origins[0], *NETWORK_KEY_ARGUMENTS]
require_success(run_rankcast(network.binary, "prefetch", LIVE_NAME, *arguments))
time.sleep(17 if IS_CONTROL else 0)
prefetch = run_rankcast(network.binary, "prefetch", NEXT_NAME, *arguments)
report_result(prefetch.exit_code == 0, f"second prefetch: {prefetch.format_outcome()}")
