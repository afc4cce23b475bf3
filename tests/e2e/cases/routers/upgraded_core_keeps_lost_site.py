"""A failed site of release 0.5.0 stays announced once its core router is upgraded.

Promise: docs/overflow.md: `--overflow-limit` "does not apply to a region whose routers are all down".
Trigger: the regional and the edge router run RANKCAST_FE78E7EC, and fail together.
Expected: the site is withdrawn. With CONTROL=1, they run the tested program.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time.
"""

from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, get_release_binary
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
if not IS_CONTROL:
    regional.binary = edge.binary = get_release_binary("RANKCAST_FE78E7EC")
for router in routers:
    router.start_process()
publish = network.publish_content(3_000_000, origins)
require_condition(wait_until(lambda: has_announced_count(routers, 2), 20), "the routers were not announced")

regional.kill_process()
edge.kill_process()
is_withdrawn = wait_until(lambda: has_announced_count([bootstrap], 1), 15)
fetch = network.fetch_name(NAME, [bootstrap], kill_after_s=MAX_FETCH_S, timeout_s=60)
report_result(
    is_withdrawn and fetch.sha256 == publish.sha256,
    f"the lost site is {'withdrawn' if is_withdrawn else 'still announced after 15 s'}; "
    f"the fetch: {fetch.format_outcome()}",
)
