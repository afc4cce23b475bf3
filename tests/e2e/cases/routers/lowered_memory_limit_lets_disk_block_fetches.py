"""Detects this fault: after its memory limit was lowered, a router lets pending disk writes pin the whole
cache. If the cache disk then hangs, every fetch through the router times out, although the origins are up.

Promise: docs/router.md, Disk cache and Memory limits. Writes are skipped while a quarter of the cache is
pending, and a disk that hangs is bypassed.
Trigger: the cgroup's memory.max falls to 256 MiB while the router runs, and later the cache disk hangs.
Expected: a fetch of 300 MB exits 0. CONTROL=1 sets the same limit before the router starts.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time

from crowd import IS_CONTROL
from forwarding import PausableDisk, get_disk_status, mount_memory_limit
from harness import NAME, create_network, report_result, require_condition

LIMIT_BYTES = 256 << 20

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(300_000_000, origins)
limit_path = mount_memory_limit(LIMIT_BYTES if IS_CONTROL else 16 << 30)
disk = PausableDisk("disk")
router = network.start_router("edge", origins, {"disk-cache": "disk", "disk-cache-size": "2GiB"})
limit_path.write_text(str(LIMIT_BYTES))
time.sleep(3)
capacity_bytes = router.get_status()["cache"]["capacity_bytes"]
require_condition(capacity_bytes < LIMIT_BYTES, f"the cache has {capacity_bytes} bytes")
disk.pause_io()
fetch = network.fetch_name(NAME, [router], timeout_s=15)
pending_count = get_disk_status(router)["pending_writes"]
disk.resume_io()
report_result(
    fetch.sha256 == publish.sha256,
    f"pending writes pin {pending_count // 4} of {capacity_bytes >> 20} MiB; expected exit 0, got "
    f"{fetch.format_outcome()}",
)
