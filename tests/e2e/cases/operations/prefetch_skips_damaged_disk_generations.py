"""Detects this fault: detects this fault: `prefetch` reports a router as warm without reading its disk
tier, and so no longer repairs damaged generations.

Expected: after exit 0 of the prefetch, the router serves the content alone. CONTROL=1 omits the damage.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, stop_daemon, wait_until_ready


def prefetch_content():
    require_success(
        run_rankcast(
            network.binary, "prefetch", NAME, "--all", "--quiet", "--via", origins[0], *NETWORK_KEY_ARGUMENTS
        )
    )
    time.sleep(1)


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"disk-cache": "edge/cache", "disk-cache-size": "64MiB"})
wait_until_ready(*origins, router)
publish = network.publish_content(20_000_000, origins)
prefetch_content()
router.kill_process()
if not IS_CONTROL:
    data_path = max((router.directory / "cache").glob("*"), key=lambda path: path.stat().st_size)
    with data_path.open("r+b") as file:
        file.seek(10_000_000)
        file.write(bytes(5_000_000))
router.start_process()
wait_until_ready(router)
prefetch_content()
for origin in origins:
    stop_daemon(origin)
fetch = network.fetch_name(NAME, [router], timeout_s=5)
report_result(
    fetch.sha256 == publish.sha256, f"the prefetch exited 0, and the fetch: {fetch.format_outcome()}"
)
