"""Detects this fault in the simulator: behind a slow uplink, a lone fetch takes over twice its ideal time.

Promise: docs/guarantees.md, P4: at most twice the loss-free time.
Trigger: seed 5002 of the class slow-uplink in bench/links/sweep_links.py, and three more seeds of its link:
1.16 Mbit/s down, 12 kbit/s up, and 1.5% loss in bursts.
Expected: the stretch is at most 2. With CONTROL=1, the uplink has 120 kbit/s.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from scale import simulate_scenario

SCENARIO = f"""
schema_version = 1
link_classes.backbone = {{ downlink_mbps = 10000, uplink_mbps = 10000, rtt_ms = 10, buffer_ms = 20 }}
node_groups = [
  {{ name = "origin", role = "origin", count = 2 }},
  {{ name = "edge", role = "router", count = 1 }},
]
links = [{{ downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2 }}]
content = [{{ name = "patch", size_bytes = 4397741 }}]

[link_classes.access]
downlink_mbps = 1.1567
uplink_mbps = {0.12 if IS_CONTROL else 0.01198370953154025}
rtt_ms = 6.9296
buffer_ms = 20
loss_model = "gilbert"
loss_rate = 0.0151
mean_burst_packets = 4

[[client_groups]]
name = "console"
count = 1
content = "patch"
interfaces = [{{ link_class = "access", router_group = "edge" }}]
"""

network = create_network()
stretches = [
    float(simulate_scenario(network, SCENARIO, seed)["metrics"]["stretch"]["max"])
    for seed in range(5002, 5006)
]
report_result(
    max(stretches) <= 2, "the stretches are " + ", ".join(f"{stretch:.2f}" for stretch in stretches)
)
