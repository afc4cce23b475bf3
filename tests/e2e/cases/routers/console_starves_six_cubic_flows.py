"""Detects this fault: one console takes 5 to 6 equal shares of a link from six CUBIC downloads.

Promise: docs/guarantees.md, P4: consoles do not starve TCP. The project's goal is that TCP loses at most two
shares (journal/link-goals.md).
Trigger: two separate links of 10 Mbit/s and 40 ms. One has a buffer of 10 ms, and the other a policer. On
each, a console joins six CUBIC downloads.
Expected: the console gets at most 3 equal shares. CONTROL=1 replaces it with a seventh CUBIC download. It
measures real time, and needs 2 idle cores.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os
import statistics
import time

from harness import report_result
from topology import Topology, require_valid_timing

FLOW_COUNT, MAX_SHARES = 6, 3
LINKS = {
    "short buffer": {"mbps": 10, "buffer_ms": 10},
    "policer": {"mbps": 100, "policer_mbps": 10, "policer_kb": 50},
}

topology = Topology(60_000_000)
hosts = [topology.add_host(40, **link) for link in LINKS.values()]
routers = [topology.start_router(settings={"threads": 1, "cache-size": "128MiB"}) for _ in hosts]
groups = [[topology.start_tcp_download(host, "cubic") for _ in range(FLOW_COUNT)] for host in hosts]
time.sleep(3)
for group, host, router in zip(groups, hosts, routers):
    is_control = os.environ.get("CONTROL") == "1"
    group.append(
        topology.start_tcp_download(host, "cubic") if is_control else topology.start_fetch([host], [router])
    )
time.sleep(10)
rates_mbps, counters = topology.measure_goodput(sum(groups, []), 20)
require_valid_timing(counters)

shares = {}
for index, label in enumerate(LINKS):
    group_mbps = rates_mbps[index * (FLOW_COUNT + 1):][:FLOW_COUNT + 1]
    shares[label] = group_mbps[-1] / statistics.mean(group_mbps)
report_result(
    max(shares.values()) <= MAX_SHARES,
    f"expected at most {MAX_SHARES} equal shares, got "
    + ", ".join(f"{share:.1f} ({label})" for label, share in shares.items()),
)
