"""With a large catalog, `recover-history` ends before a connected router reports, and publishes a withdrawn
build again.

Promises: an acknowledged unpublish is never undone and docs/recovery-guide.md ("start all origins, and let
the routers reconnect. Each router reports the records that the origins lack"; only a change "that no
reachable router has" stays lost).
Trigger: the catalog has 2,000 other names, and the router is 400 ms from the origins; 20,000 names at 25 ms
are equivalent. A build is unpublished after the backup. The operator restores all stores, waits until the
router has routes to all origins and for 5 s more, and runs the preview and the recovery.
Expected: the build stays withdrawn. The command may wait, or refuse until a repeat succeeds.

With CONTROL=1, the catalog has 20 other names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import shutil
import time

from harness import create_network, report_result, require_condition, require_success, wait_until
from sizes import IS_CONTROL, measure_fetch, measure_publish, measure_studio_command, publish_names
from sizes import start_origins_in_memory

WITHDRAWN = "/game/leaked-build"


def list_reachable_origins():
    return {str(route["origin"]) for route in router.get_status()["routes"] if route["next_hops"]}


def wait_for_catalog():
    require_condition(
        wait_until(
            lambda: len(list_reachable_origins()) == 2 and router.get_status()["catalog"]["is_synchronized"],
            60,
        ),
        "the catalog did not load",
    )


network = create_network()
origins = start_origins_in_memory(network, 2)
router = network.start_router("router", [network.add_link(origin, 1000, 400) for origin in origins])
require_success(measure_publish(network, origins, network.create_source(1000), WITHDRAWN))
publish_names(origins, "/other-title/build-", 20 if IS_CONTROL else 2000)
for origin in origins:
    shutil.copytree(origin.store, origin.directory / "backup")
require_success(measure_studio_command(network, origins, "unpublish", WITHDRAWN))
time.sleep(2)
wait_for_catalog()
require_condition(
    measure_fetch(network, router, WITHDRAWN, "before").exit_code == 4, "the router lacks the withdrawal"
)

for origin in origins:
    origin.kill_process()
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
require_condition(wait_until(lambda: not list_reachable_origins(), 30), "the routes did not expire")
for origin in origins:
    origin.start_process()
require_condition(wait_until(lambda: len(list_reachable_origins()) == 2, 30), "the router did not reconnect")
time.sleep(5)
measure_studio_command(network, origins, "recover-history", "--dry-run")
recovery = measure_studio_command(network, origins, "recover-history")
wait_for_catalog()
time.sleep(3)
repeat = require_success(measure_studio_command(network, origins, "recover-history"))
fetch = measure_fetch(network, router, WITHDRAWN, "after")
report_result(
    fetch.exit_code == 4,
    (
        f"expected exit 4 for the withdrawn build, got exit {fetch.exit_code}; the recovery exited "
        f"{recovery.exit_code} with the changes {recovery.result.get('changes')}, and its repeat listed "
        f"{repeat.result.get('changes')}"
    ),
)
