"""After its cgroup's CPU quota is raised, a router with idle cores stays busy, and reports the limit `cpu`.

The case replaces /sys/fs/cgroup in its mount namespace, so no quota throttles the router.

Promise: docs/router.md, Workers: a router is busy above "90% of the quota", and then sends new consoles
elsewhere.
Trigger: the operator raises the quota from 1% of a core to none, as `docker update --cpus` or a pod resize
does.
Expected: the load `normal` within 20 s. CONTROL=1 raises the quota before the router starts.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, run_tool, wait_until
from platform_support import IS_CONTROL

QUOTA_PATH = Path("/sys/fs/cgroup/cpu.max")

network = create_network()
origins = network.start_origins(2)
network.publish_content(400_000_000, origins).file_path.unlink()
run_tool("mount --no-mtab -t tmpfs tmpfs /sys/fs/cgroup")
require_condition(
    "0::" in Path("/proc/self/cgroup").read_text(), "the kernel has no cgroup hierarchy of version 2"
)
QUOTA_PATH.write_text("max 100000\n" if IS_CONTROL else "1000 100000\n")
router = network.start_router("edge", origins)
QUOTA_PATH.write_text("max 100000\n")
fetch = network.start_fetch(NAME, [router], arguments=["--rate-limit", "100Mbit/s"])
time.sleep(5)
is_normal = wait_until(lambda: router.get_status()["discovery"]["load"] == "normal", 15)
require_condition(fetch.process.poll() is None, "the fetch has ended before the check")
report_result(
    is_normal, f"at 100 Mbit/s without a quota, the load is {router.get_status()['discovery']['load']}"
)
