"""Detects this fault: beside one origin that cannot catch up, a restarted router ignores the records of its
parent, and serves a withdrawn version.

Promise: docs/router.md, Revoked content: a router that was down serves nothing of a revoked content, unless
it reaches neither an origin nor a router that knows of the withdrawal. docs/forwarding.md: without a read
quorum, it copies the records of its neighbors, and then loads its stored ones.
Trigger: an origin and an edge router are down during a rollback. The other origins fail, and those two
return. With CONTROL=1, the origin stays down.
Expected: the channel has the hotfix, which the parent router has cached, and the withdrawn name is not
fetchable.
"""

from pathlib import Path

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, get_status, run_studio_command, stop_daemon, wait_until_ready

CHANNEL, WITHDRAWN, HOTFIX = (f"/cilverne/starfall/{label}" for label in ("stable", "1.0", "1.1"))
TIMEOUT_S = 15

network = create_network()
*origins, lagging_origin = network.start_origins(3)
parent = network.start_router("parent", [*origins, lagging_origin])
edge = network.start_router("edge", [parent], {"disk-cache": "edge/cache", "disk-cache-size": "64MB"})
wait_until_ready(*origins, lagging_origin, edge)


def require_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments, timeout_s=30))


def fetch_on_new_console(name, router):
    """Returns the installed name, or the exit code."""
    directory = Path(f"console{next(network.file_indexes)}")
    directory.mkdir()
    fetch = network.fetch_name(name, [router], directory / "output", timeout_s=TIMEOUT_S)
    return fetch.result.get("name", f"exit {fetch.exit_code}")


def count_routes(daemon):
    return sum(bool(route["next_hops"]) for route in get_status(daemon)["routes"])


source = network.create_source(200_000)
require_command("publish", source, WITHDRAWN)
require_command("channel", "set", CHANNEL, WITHDRAWN)
for node in (edge, lagging_origin):
    require_condition(
        wait_until(lambda: fetch_on_new_console(CHANNEL, node) == WITHDRAWN, 30),
        f"{node.label} lacks the channel",
    )
require_condition(
    wait_until(lambda: source.read_bytes() in Path("edge/cache/rankcast-cache.data").read_bytes(), 30),
    "the disk cache lacks the content",
)
stop_daemon(edge)
stop_daemon(lagging_origin)

require_command("publish", network.create_source(200_000), HOTFIX)
require_command("channel", "set", CHANNEL, HOTFIX)
require_command("unpublish", WITHDRAWN)
outcomes = [fetch_on_new_console(name, parent) for name in (CHANNEL, WITHDRAWN)]
require_condition(outcomes == [HOTFIX, "exit 4"], f"the parent router has not seen the rollback: {outcomes}")

for origin in origins:
    stop_daemon(origin)
if not IS_CONTROL:
    lagging_origin.start_process()
expected_route_count = 0 if IS_CONTROL else 1
require_condition(
    wait_until(lambda: count_routes(parent) == expected_route_count, 30),
    f"the parent router does not have {expected_route_count} routes",
)
edge.start_process()
outcomes = [fetch_on_new_console(name, edge) for name in (HOTFIX, CHANNEL, WITHDRAWN)]
report_result(
    outcomes[:2] == [HOTFIX, HOTFIX] and outcomes[2] in ("exit 3", "exit 4"),
    f"the hotfix gives {outcomes[0]}, the channel {outcomes[1]}, and the withdrawn name {outcomes[2]}",
)
