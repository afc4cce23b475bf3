"""Detects this fault: a router that has cached every data generation of a content serves none of it while
no origin is reachable.

Expected: a fetch through the warm router exits 0. CONTROL=1 warms the router with a console that has only
that path.
"""

import time

from harness import NAME, create_network, report_result, require_condition, require_success
from crowd import IS_CONTROL

DATA_GENERATION_COUNT = 40


def count_cached_generations():
    return router.get_status()["disk_cache"]["generations"]


network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(DATA_GENERATION_COUNT << 18, origins)
router = network.start_router("edge", origins, {"disk-cache": "edge/disk", "disk-cache-size": "1GiB"})
other_router = network.start_router("other", origins)
# The other path has the shorter round trip, so it gets the request for the hash page.
paths = [network.add_link(router, 100, 40), *([] if IS_CONTROL else [network.add_link(other_router, 0.5, 2)])]
time.sleep(1)
for _ in range(5):
    require_success(network.fetch_name(NAME, paths))
    if count_cached_generations() >= DATA_GENERATION_COUNT:
        break
require_condition(
    count_cached_generations() >= DATA_GENERATION_COUNT,
    f"the router has {count_cached_generations()} generations",
)
time.sleep(1.5)
for origin in origins:
    origin.kill_process()
time.sleep(1)
fetch = network.fetch_name(NAME, [router], timeout_s=10)
report_result(
    fetch.sha256 == publish.sha256,
    (
        f"the router caches {count_cached_generations()} generations, of "
        f"{DATA_GENERATION_COUNT} and one hash page; expected exit 0, got {fetch.format_outcome()}"
    ),
)
