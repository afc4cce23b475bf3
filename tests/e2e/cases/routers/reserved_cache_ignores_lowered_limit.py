"""Detects this fault: a router with --reserve-cache keeps the whole reserve resident after its memory limit
was lowered, although it reports the smaller cache.

Promise: docs/router.md, Memory limits. The cache is reduced within 1 s to fit a cgroup's limit.
Trigger: the router has --reserve-cache 1GiB, and its cgroup's memory.high falls to 400 MiB.
Expected: within 15 s, its resident set is below that limit. CONTROL=1 sets the same limit before the router
starts.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

from pathlib import Path

from crowd import IS_CONTROL
from forwarding import mount_memory_limit
from harness import create_network, report_result, wait_until

LIMIT_BYTES = 400 << 20


def read_resident_bytes():
    return int(Path(f"/proc/{router.process.pid}/statm").read_text().split()[1]) * 4096


network = create_network()
origins = network.start_origins(2)
limit_path = mount_memory_limit(16 << 30).with_name("memory.high")
if IS_CONTROL:
    limit_path.write_text(str(LIMIT_BYTES))
router = network.start_router("edge", origins, {"cache-size": "1GiB", "reserve-cache": "1GiB"})
limit_path.write_text(str(LIMIT_BYTES))
report_result(
    wait_until(lambda: read_resident_bytes() < LIMIT_BYTES, 15),
    (
        f"{read_resident_bytes() >> 20} MiB are resident under a limit of {LIMIT_BYTES >> 20} MiB, and the"
        f" router reports a cache of {router.get_status()['cache']['capacity_bytes'] >> 20} MiB"
    ),
)
