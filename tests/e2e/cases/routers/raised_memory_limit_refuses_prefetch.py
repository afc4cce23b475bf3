"""Detects this fault: after its memory limit was raised, a router uses the larger cache, but refuses each
prefetch that exceeds the cache that it had at its start.

Promise: docs/router.md, Prefetch and Memory limits. The router reads its limits once per second, and refuses
only a content that exceeds its larger tier.
Trigger: the router starts with a memory.max of 200 MiB, which is then raised to 16 GiB.
Expected: a prefetch of 150 MB exits 0. CONTROL=1 sets the higher limit before the router starts.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowd import IS_CONTROL
from forwarding import mount_memory_limit, start_prefetch
from harness import NAME, create_network, report_result, require_condition

HIGH_LIMIT_BYTES = 16 << 30

network = create_network()
origins = network.start_origins(2)
network.publish_content(150_000_000, origins)
limit_path = mount_memory_limit(HIGH_LIMIT_BYTES if IS_CONTROL else 200 << 20)
router = network.start_router("edge", origins, {"cache-size": "1GiB"})
limit_path.write_text(str(HIGH_LIMIT_BYTES))
time.sleep(3)
capacity_bytes = router.get_status()["cache"]["capacity_bytes"]
require_condition(capacity_bytes == 1 << 30, f"the cache has {capacity_bytes} bytes")
prefetch = start_prefetch(network, NAME, router).wait_for_exit()
report_result(
    prefetch.exit_code == 0, f"the cache has 1 GiB; expected exit 0, got {prefetch.format_outcome()}"
)
