"""While no origin is reachable, a restarted router resolves a name only after it has copied all earlier
names.

Promises: docs/forwarding.md: while no origin is reachable, names keep resolving, and cached content is found
up to 4 hops away, and `--timeout` is a time without progress.
Trigger: the origins are down, and a parent router has the content. The catalog has 2,000 names that sort
before it. An edge router, 400 ms from the parent, restarts, and a console fetches with `--timeout 12`. With
the default timeout, 20,000 names at 100 ms are equivalent.
Expected: exit 0.

With CONTROL=1, the catalog has 20 other names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from sizes import IS_CONTROL, measure_fetch, publish_names, start_origins_in_memory

network = create_network()
origins = start_origins_in_memory(network, 2)
publish_names(origins, "/cilverne/moonfall/build-", 20 if IS_CONTROL else 2000)
network.publish_content(1000, origins)
parent = network.start_router("parent", origins)
require_success(measure_fetch(network, parent, NAME, "warm"))
require_condition(
    wait_until(lambda: parent.get_status()["catalog"]["is_synchronized"], 60), "the catalog did not load"
)
for origin in origins:
    origin.kill_process()
require_condition(
    wait_until(lambda: not any(route["next_hops"] for route in parent.get_status()["routes"]), 30),
    "the routes did not expire",
)
edge = network.start_router("edge", [network.add_link(parent, 1000, 400)])
fetch = measure_fetch(network, edge, NAME, "output", "--timeout=12")
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
