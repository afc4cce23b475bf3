"""A restarted router refuses the reused data of a version until it has loaded the version's alias from a
large catalog.

Promise: docs/routing.md: "A restarted router queries the entries that it needs ahead of the logs, and serves
them after about one round trip".
Trigger: a demo reuses half of version 1, and version 2, published 2,000 names later, reuses all of it.
Version 1 is unpublished. The router, 400 ms from the origins, restarts, and a console installs version 2 with
`--timeout 12`. With the default timeout, 20,000 names at 100 ms are equivalent.
Expected: exit 0.

With CONTROL=1, the catalog has 20 other names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, measure_fetch, measure_publish, measure_studio_command, publish_names
from sizes import start_origins_in_memory
from trees import create_tree

network = create_network()
origins = start_origins_in_memory(network, 2)
files = {"level1": network.rng.randbytes(4_000_000), "level2": network.rng.randbytes(4_000_000)}
require_success(measure_publish(network, origins, create_tree("game", files), "/game/1"))
require_success(
    measure_publish(
        network,
        origins,
        create_tree("demo", {"level1": files["level1"]}),
        "/game/demo",
        "--base=/game/1",
        component="demo",
    )
)
publish_names(origins, "/other-title/build-", 20 if IS_CONTROL else 2000)
require_success(
    measure_publish(network, origins, create_tree("game", {"patch": b"2"}), "/game/2", "--base=/game/1")
)
require_success(measure_studio_command(network, origins, "unpublish", "/game/1"))
router = network.start_router("router", [network.add_link(origin, 1000, 400) for origin in origins])
time.sleep(4)
fetch = measure_fetch(network, router, "/game/2", "output", "--timeout=12")
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
