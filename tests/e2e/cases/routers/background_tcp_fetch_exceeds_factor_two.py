"""Detects this fault: a background fetch over TCP yields to its own noise on a lossy link without other
traffic.

Promise: docs/guarantees.md, P4: at up to 10% loss, a fetch takes at most twice its loss-free time.
`--background` yields only to "other traffic that queues on the links" (docs/fetching.md, Paths).
Trigger: UDP is blocked. Each console has its own router, and its own link of 20 Mbit/s and 40 ms. Ten links
lose 10% of their packets in each direction, and two lose none.
Expected: each lossy fetch takes at most twice the mean of the loss-free ones. CONTROL=1 omits `--background`.
It measures real time, and needs 4 idle cores.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import json
import os
import statistics
import time

from harness import report_result, require_condition, wait_until
from topology import Topology, require_valid_timing

LOSS_RATES = [0, 0, *[0.1] * 10]
ARGUMENTS = [] if os.environ.get("CONTROL") == "1" else ["--background"]


def read_elapsed_s(download):
    """Returns infinity while the fetch is running."""
    if download.process.poll() is None:
        return float("inf")
    require_condition(download.process.returncode == 0, f"a fetch exited {download.process.returncode}")
    return json.loads(download.process.communicate()[0])["elapsed_s"]


def have_exited(downloads):
    return all(download.process.poll() is not None for download in downloads)


topology = Topology(30_000_000)
consoles = [
    (topology.add_host(40, uplink={"blocks_udp": 1}, mbps=20, buffer_ms=100, loss_rate=loss_rate),
     topology.start_router(settings={"threads": 1, "cache-size": "64MiB"}))
    for loss_rate in LOSS_RATES
]
downloads = [topology.start_fetch([host], [router], arguments=ARGUMENTS) for host, router in consoles]
start_time = time.monotonic()
require_valid_timing(topology.measure_goodput(downloads, 8)[1])
require_condition(wait_until(lambda: have_exited(downloads[:2]), 60), "a loss-free fetch takes over 60 s")
loss_free_s = statistics.mean(map(read_elapsed_s, downloads[:2]))
wait_until(lambda: have_exited(downloads), start_time + 3 * loss_free_s - time.monotonic())
ratios = sorted(read_elapsed_s(download) / loss_free_s for download in downloads[2:])
report_result(
    ratios[-1] <= 2,
    f"expected at most twice the loss-free {loss_free_s:.1f} s, got the factors "
    + ", ".join(f"{ratio:.2f}" if ratio < float("inf") else "over 3" for ratio in ratios))
