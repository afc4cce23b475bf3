"""Detects this fault in the simulator: behind a router with a 2 MiB cache and a long uplink, 10% burst loss
on every link more than doubles the fetches of five consoles.

Expected: the slowest fetch takes at most twice its loss-free time. CONTROL=1 uses a cache of 64 MiB.
"""

import json
import subprocess
from pathlib import Path

from crowd import IS_CONTROL
from harness import create_network, report_result

SCENARIO = """
schema_version = 1
node_groups = [
  {{ name = "origin", role = "origin", count = 2 }},
  {{ name = "core", role = "router", count = 3 }},
  {{ name = "edge", role = "router", count = 1, cache_mib = {cache_mib} }},
]
links = [
  {{ downstream = "core", upstream = "origin", link_class = "access", degree = 2 }},
  {{ downstream = "edge", upstream = "core", link_class = "uplink", degree = 3 }},
]
content = [{{ name = "patch", size_bytes = 12_000_000, count = 2 }}]

[link_classes]
access = {{ downlink_mbps = 100, uplink_mbps = 100, rtt_ms = 40, {loss} }}
uplink = {{ downlink_mbps = 20, uplink_mbps = 20, rtt_ms = 150, {loss} }}

[[client_groups]]
name = "console"
count = 5
content = "patch"
object_selection = "round_robin"
interfaces = [{{ link_class = "access", router_group = "edge" }}]
"""


def simulate_slowest_fetch_s(loss):
    Path("scenario.toml").write_text(SCENARIO.format(cache_mib=64 if IS_CONTROL else 2, loss=loss))
    command = [binary.with_name("rankcast-testbed"), "simulate", "scenario.toml", "--report=report.json"]
    subprocess.run(command, check=True, capture_output=True)
    return json.loads(Path("report.json").read_text())["metrics"]["completion_time_s"]["max"]


binary = create_network().binary
baseline_s = simulate_slowest_fetch_s("loss_rate = 0")
lossy_s = simulate_slowest_fetch_s('loss_rate = 0.1, loss_model = "gilbert", mean_burst_packets = 4')
report_result(
    lossy_s <= 2 * baseline_s, f"expected at most twice the loss-free {baseline_s:.1f} s, got {lossy_s:.1f} s"
)
