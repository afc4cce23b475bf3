"""Detects this fault: after a restart of the core routers, a region that fails stays announced for an hour.

Promise: docs/discovery.md: an announcement "is withdrawn when the router or its validator is lost".
docs/overflow.md: `--overflow-limit` "does not apply to a region whose routers are all down".
Trigger: both core routers are restarted, one after the other. Later a site loses its regional router and its
edge router at once. A console of that site then fetches 3 MB from a router with `--overflow-limit 0bit/s`.
Expected: the edge router is withdrawn, and the fetch takes at most 20 s. With CONTROL=1, the core routers are
not restarted.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL
from scale import enroll_daemon, list_metric_values

MAX_FETCH_S = 20


def has_announced_count(daemons, count):
    return set(list_metric_values(daemons, "rankcast_announced_routers")) == {count}


network = create_network()
origins = network.start_origins(2)
cores = [network.add_router(f"core{index}", origins) for index in range(2)]
regional = network.add_router("regional", [network.add_link(core, 1000, 40) for core in cores])
edge = network.add_router(
    "edge", [regional], {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/24"]}
)
bootstrap = network.add_router(
    "bootstrap",
    cores,
    {"public-address": "127.0.0.1:{port}", "client-prefix": ["192.0.2.0/24"], "overflow-limit": "0bit/s"},
)
routers = [*cores, regional, edge, bootstrap]
for router in routers:
    enroll_daemon(router)
    router.start_process()
publish = network.publish_content(3_000_000, origins)
require_condition(wait_until(lambda: has_announced_count(routers, 2), 20), "the routers were not announced")

for core in [] if IS_CONTROL else cores:
    core.restart_process()
    time.sleep(5)
    require_condition(wait_until(lambda: has_announced_count(routers, 2), 20), f"{core.label} is not current")

regional.kill_process()
edge.kill_process()
is_withdrawn = wait_until(lambda: has_announced_count([bootstrap], 1), 15)
fetch = network.fetch_name(NAME, [bootstrap], kill_after_s=MAX_FETCH_S, timeout_s=60)
report_result(
    is_withdrawn and fetch.sha256 == publish.sha256,
    (
        f"the lost edge router is {'withdrawn' if is_withdrawn else 'still announced after 15 s'}; the fetch "
        f"{'was unfinished after' if fetch.exit_code < 0 else f'exited {fetch.exit_code} after'}"
        f" {fetch.elapsed_s:.1f} s"
    ),
)
