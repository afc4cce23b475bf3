"""Detects this fault: while the cache disk does not respond, `prefetch` stops after a quarter of --cache-size
and times out, although the content fits the memory cache and the origins are up.

Promise: docs/router.md, Disk cache, a disk that hangs for 2 s is bypassed.
Trigger: the cache disk hangs before a prefetch of 100 MB into a memory cache of 256 MiB.
Expected: the prefetch exits 0. CONTROL=1 does not pause the disk.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowd import IS_CONTROL
from forwarding import PausableDisk, start_prefetch
from harness import NAME, create_network, report_result

network = create_network()
origins = network.start_origins(2)
network.publish_content(100_000_000, origins)
disk = PausableDisk("disk")
router = network.start_router(
    "edge", origins, {"cache-size": "256MiB", "disk-cache": "disk", "disk-cache-size": "128MiB"}
)
time.sleep(3)
if not IS_CONTROL:
    disk.pause_io()
prefetch = start_prefetch(network, NAME, router, timeout_s=20).wait_for_exit()
disk.resume_io()
report_result(prefetch.exit_code == 0, f"expected exit 0, got {prefetch.format_outcome()}")
