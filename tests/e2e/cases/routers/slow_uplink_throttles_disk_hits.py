"""Detects this fault: while consoles wait for uncached contents behind a slow uplink, a router serves a
content that is completely in its disk tier at the rate of one of those consoles. Disk reads wait in the
admission queue, whose slots only the uplink frees.

Promise: docs/router.md, Disk cache, the disk tier serves content larger than memory and restarts warm;
ROUTER-X2 (docs/guarantees.md, Exposure) allows a delay of seconds.
Trigger: 64 consoles fetch different uncached contents through an uplink of 40 Mbit/s. The router has the
default --cache-size, and has restarted after a prefetch of 100 MB.
Expected: a fetch of the prefetched content, which takes under 1 s alone, exits 0 within 20 s. CONTROL=1 omits
the restart, so the content is also in memory.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import IS_CONTROL
from forwarding import (
    GENERATION_BYTES,
    get_disk_status,
    publish_cold_contents,
    require_running,
    start_cold_fetches,
    start_prefetch,
    wait_for_disk_writes,
)
from harness import NAME, create_network, report_result, require_success

CONSOLE_COUNT = 64
CONTENT_BYTES = 100_000_000
MAX_FETCH_TIME_S = 20

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(CONTENT_BYTES, origins)
other_names = publish_cold_contents(network, origins, CONSOLE_COUNT)
core = network.start_router("core", origins)
router = network.start_router("edge", [core], {"disk-cache": "edge/disk", "disk-cache-size": "10GiB"})
require_success(start_prefetch(network, NAME, router).wait_for_exit())
wait_for_disk_writes(router)
router.settings["peer"] = [network.add_link(core, 40, 10).address]
if IS_CONTROL:
    router.reload_trust(["keys"])
else:
    router.restart_process()
time.sleep(2)
other_fetches = start_cold_fetches(network, other_names, router)
fetch = network.fetch_name(NAME, [f"{router},source=127.3.0.1"], kill_after_s=MAX_FETCH_TIME_S, timeout_s=60)
require_running(other_fetches)
report_result(
    fetch.sha256 == publish.sha256,
    (
        f"expected exit 0 within {MAX_FETCH_TIME_S} s, got {fetch.format_outcome()}; the router has read"
        f" {get_disk_status(router)['hits']} of {CONTENT_BYTES // GENERATION_BYTES + 1} generations from"
        f" disk, and {router.get_status()['pit']['queued_entries']} PIT entries are queued"
    ),
)
