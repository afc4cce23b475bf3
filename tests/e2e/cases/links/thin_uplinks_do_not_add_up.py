"""Detects this fault in the simulator: four routers without peer links fetch the same generations over their
thin uplinks, so the fastest of 24 consoles get far less than the sum.

Expected: in most of three seeds, those consoles have a stretch of at most 1.4. CONTROL=1 uses fast uplinks.
"""

import json
import statistics
import subprocess
from pathlib import Path

from crowd import IS_CONTROL
from harness import create_network, report_result

MIN_FAST_MBPS = 175
SCENARIO = """
schema_version = 1
run = {{ timeout_s = 29 }}  # The slow consoles need minutes.
node_groups = [
  {{ name = "origin", role = "origin", count = 1 }},
  {{ name = "edge", role = "router", count = 4, cache_mib = 512, region_count = 1 }},
]
links = [{{ downstream = "edge", upstream = "origin", link_class = "uplink" }}]
content = [{{ name = "patch", size_bytes = 400_000_000 }}]

[link_classes]
uplink = {{ downlink_mbps = {uplink_mbps}, uplink_mbps = 50, rtt_ms = 40 }}
access = {{ downlink_mbps = [20, 300], uplink_mbps = 20, rtt_ms = [10, 40], loss_rate = [0.01, 0.08] }}

[[client_groups]]
name = "console"
count = 24
content = "patch"
arrival = {{ end_s = 1 }}
interfaces = [{{ link_class = "access", router_group = "edge", router_count = 4 }}]
"""


def read_worst_stretch(seed):
    consoles = json.loads(Path(f"report-{seed}.json").read_text())["clients"]
    return max(float(console["stretch"]) for console in consoles
               if console["interfaces"][0]["capacity_mbps"] >= MIN_FAST_MBPS)


testbed = create_network(case_timeout_s=900).binary.with_name("rankcast-testbed")
Path("scenario.toml").write_text(SCENARIO.format(uplink_mbps=1000 if IS_CONTROL else 50))
stretches = []
for seed in (1, 2, 3):
    subprocess.run([testbed, "simulate", "scenario.toml", f"--seed={seed}", "--payload=omitted",
                    "--threads=1", f"--report=report-{seed}.json"], capture_output=True)
    stretches.append(round(read_worst_stretch(seed), 2))
report_result(statistics.median(stretches) <= 1.4, f"expected a median of at most 1.4, got {stretches}")
