"""`prefetch` at a restarted router times out while the router loads a large catalog, although the load
progresses.

Promises: docs/cli.md (`--timeout` is "the longest time without progress") and docs/routing.md.
Trigger: the catalog has 2,000 other names, and the router is 400 ms from the origins. It starts, and
`prefetch` runs with `--timeout 12`. With the default timeout, 20,000 names at 100 ms are equivalent.
Expected: exit 0.

With CONTROL=1, the catalog has 20 other names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result
from sizes import IS_CONTROL, measure_command, publish_names, start_origins_in_memory

network = create_network()
origins = start_origins_in_memory(network, 2)
network.publish_content(1000, origins)
publish_names(origins, "/other-title/build-", 20 if IS_CONTROL else 2000)
router = network.start_router("router", [network.add_link(origin, 1000, 400) for origin in origins])
time.sleep(3)
prefetch = measure_command(
    network, "prefetch", NAME, f"--router={router}", *NETWORK_KEY_ARGUMENTS, "--timeout=12", "--quiet"
)
report_result(prefetch.exit_code == 0, f"expected exit 0, got {prefetch.format_outcome()}")
