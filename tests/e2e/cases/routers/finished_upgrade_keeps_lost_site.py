"""After a finished rolling upgrade, announcements lack their validator's ID, so a failed site stays
announced.

Promise: docs/overflow.md: `--overflow-limit` "does not apply to a region whose routers are all down".
Trigger: all nodes run RANKCAST_FE78E7EC, and are upgraded from the edge to the origins. Then a site fails.
Expected: the site is withdrawn. With CONTROL=1, the order is from the origins to the edge.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time.
"""

import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, get_release_binary, restart_daemon, wait_until_ready
from scale import enroll_daemon, list_metric_values

MAX_FETCH_S = 20
SITE_SETTINGS = {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/24"]}


def has_announced_count(daemons, count):
    return set(list_metric_values(daemons, "rankcast_announced_routers")) == {count}


network = create_network()
origins = network.start_origins(2)
core = network.add_router("core", origins)
regional = network.add_router("regional", [network.add_link(core, 1000, 40)])
edge = network.add_router("edge", [regional], SITE_SETTINGS)
bootstrap = network.add_router(
    "bootstrap",
    [core],
    {"public-address": "127.0.0.1:{port}", "client-prefix": ["192.0.2.0/24"], "overflow-limit": "0bit/s"},
)
routers = [core, regional, edge, bootstrap]
for router in routers:
    enroll_daemon(router)
for daemon in routers:
    daemon.binary = get_release_binary("RANKCAST_FE78E7EC")
for origin in origins:
    restart_daemon(origin, get_release_binary("RANKCAST_FE78E7EC"))
for router in routers:
    router.start_process()
publish = network.publish_content(3_000_000, origins)
require_condition(wait_until(lambda: has_announced_count(routers, 2), 20), "the routers were not announced")
order = [edge, regional, bootstrap, core, *origins]
for daemon in reversed(order) if IS_CONTROL else order:
    restart_daemon(daemon, network.binary)
    wait_until_ready(daemon)
    time.sleep(5)
    require_condition(
        wait_until(lambda: has_announced_count(routers, 2), 20), f"{daemon.label} is not current"
    )

regional.kill_process()
edge.kill_process()
is_withdrawn = wait_until(lambda: has_announced_count([bootstrap], 1), 15)
fetch = network.fetch_name(NAME, [bootstrap], kill_after_s=MAX_FETCH_S, timeout_s=60)
report_result(
    is_withdrawn and fetch.sha256 == publish.sha256,
    f"the lost site is {'withdrawn' if is_withdrawn else 'still announced after 15 s'}; "
    f"the fetch: {fetch.format_outcome()}",
)
