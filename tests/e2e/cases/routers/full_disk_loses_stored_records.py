"""Detects this fault: if the cache volume is full while the catalog changes, the router deletes its stored
records and does not write them again when space is free. After a restart during an origin outage, it resolves
no name, although its disk cache is intact.

Promise: docs/forwarding.md, While no origin is reachable. A router with a disk tier stores its records, and
serves its disk cache 2 s after a restart.
Trigger: a growing file keeps the cache volume full for 4 s, during which an unrelated name is published.
Expected: if the router restarts 15 s after the space is free, and no origin is up, a fetch exits 0. CONTROL=1
does not fill the volume.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time
from pathlib import Path

from crowd import IS_CONTROL
from forwarding import wait_for_disk_writes
from harness import NAME, create_network, fill_disk, mount_tmpfs, report_result, require_success

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(10_000_000, origins)
volume = Path("disk")
volume.mkdir()
mount_tmpfs(volume, 64 << 20)
router = network.start_router("edge", origins, {"disk-cache": "disk", "disk-cache-size": "32MiB"})
require_success(network.fetch_name(NAME, [router]))
wait_for_disk_writes(router)
time.sleep(3)
if not IS_CONTROL:
    fill_disk(volume)
require_success(network.publish_file(network.create_source(1000), "/cilverne/news", origins))
for _ in range(40):
    time.sleep(0.1)
    if not IS_CONTROL:
        fill_disk(volume)
(volume / "filler").unlink(missing_ok=True)
time.sleep(15)
for daemon in (router, *origins):
    daemon.kill_process()
router.start_process()
fetch = network.fetch_name(NAME, [router], timeout_s=10)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
