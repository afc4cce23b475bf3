"""Detects this fault: a running fetch installs a withdrawn version as confirmed after its router has lost
all origins.

Expected: exit 4, or at least `confirmed_by_origins` false. With CONTROL=1, the router is cut off before
the fetch starts.
"""

import time

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, wait_until_ready


def cut_off_router():
    for link in links:
        link.kill_process()
    require_condition(wait_until(lambda: not router.get_status()["routes"], 10), "the router keeps a route")


network = create_network()
origins = network.start_origins(3)
links = [network.add_link(origin, 1000, 1) for origin in origins]
router = network.start_router("warm", links)
backup_router = network.start_router("backup", origins)
wait_until_ready(*origins, router, backup_router)
network.publish_content(8_000_000, origins)
require_success(network.fetch_name(NAME, [router]))
if IS_CONTROL:
    cut_off_router()
fetch = network.start_fetch(NAME, [router, f"{backup_router},backup"], arguments=["--rate-limit", "4Mbit/s"])
time.sleep(2)
if not IS_CONTROL:
    cut_off_router()
require_success(network.unpublish_name(NAME, origins))
unpublish_time = time.monotonic()
fetch.wait_for_exit()
report_result(
    fetch.exit_code == 4 or fetch.result.get("confirmed_by_origins") is False,
    (
        f"expected exit 4, got {fetch.format_outcome()}, {time.monotonic() - unpublish_time:.0f} s "
        f"after the unpublish, with confirmed_by_origins {fetch.result.get('confirmed_by_origins')}"
    ),
)
