"""Detects this fault: a running prefetch starves every later one at the same router. The later one receives
no byte, and exits 3 with "the router receives no data from an origin" although the uplink is busy.

Promise: docs/router.md, Prefetch and Limits, a router runs up to 64 prefetches and each returns once its
content is cached; docs/forwarding.md, Progress, no content starves behind a saturated uplink.
Trigger: a prefetch of 2 MB starts while one of 250 MB, which needs longer than --timeout, is running.
Expected: the second prefetch exits 0. CONTROL=1 replaces the first prefetch by a console's fetch of the same
content.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowd import IS_CONTROL
from forwarding import start_prefetch
from harness import NAME, create_network, report_result, require_condition, require_success

OTHER_NAME = "/cilverne/starfall/hotfix"

network = create_network()
origins = network.start_origins(2)
network.publish_content(250_000_000, origins)
require_success(network.publish_file(network.create_source(2_000_000), OTHER_NAME, origins))
core = network.start_router("core", origins)
router = network.start_router("edge", [network.add_link(core, 40, 10)])
first = network.start_fetch(NAME, [router]) if IS_CONTROL else start_prefetch(network, NAME, router)
time.sleep(3)
require_condition(first.process.poll() is None, "the first command has ended")
second = start_prefetch(network, OTHER_NAME, router, timeout_s=20).wait_for_exit()
report_result(
    second.exit_code == 0, f"expected exit 0 from the second prefetch, got {second.format_outcome()}"
)
