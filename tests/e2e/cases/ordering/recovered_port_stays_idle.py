"""Detects this fault: a router that has ordered its consoles at a slowed port never uses the port's rate
again.

Promise: docs/ordered-service.md: a router "admits consoles until their links fill the port", and none takes
more than twice its time under equal sharing.
Trigger: a port of 200 Mbit/s has 40% of its rate for the first 25 s. Its 100 consoles have 2 ms of jitter,
and other traffic takes 30% of their links, so they receive less than the rates that they declare.
Expected: from 15 to 30 s after the port's recovery, the consoles receive at least 70% of its rate. With
CONTROL=1, the port always has its full rate.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from scale import compute_client_mbps, run_scenario

PORT_MBPS, RECOVERY_S = 200, 25
FAULT = f"""
[[faults]]
at_s = 0
action = "set_rate"
group = "edge"
egress = true
rate_multiplier = 0.4
duration_s = {RECOVERY_S}
"""
SCENARIO = f"""
schema_version = 1
seed = 1
run = {{ cores = 2, timeout_s = {RECOVERY_S + 31} }}
link_classes.backbone = {{ downlink_mbps = 1000, uplink_mbps = 1000, rtt_ms = 20 }}
link_classes.port = {{ downlink_mbps = {PORT_MBPS}, uplink_mbps = {PORT_MBPS}, rtt_ms = 2 }}
node_groups = [
  {{ name = "origin", role = "origin", count = 2 }},
  {{ name = "edge", role = "router", count = 1, region_count = 1, egress_link_class = "port" }},
]
links = [{{ downstream = "edge", upstream = "origin", link_class = "backbone", degree = 2 }}]
content = [{{ name = "patch", size_bytes = 24_000_000 }}]

[link_classes.access]
downlink_mbps = 5
uplink_mbps = 5
rtt_ms = [10, 40]
jitter_ms = 2
loss_rate = [0.01, 0.08]
cross_traffic_mbps = 1.5

[[client_groups]]
name = "console"
count = 100
content = "patch"
arrival = {{ start_s = 0, end_s = 2 }}
interfaces = [{{ link_class = "access", router_group = "edge" }}]
"""

report = run_scenario(create_network(), SCENARIO + ("" if IS_CONTROL else FAULT))
rate_mbps = compute_client_mbps(report, RECOVERY_S + 15, RECOVERY_S + 30)
report_result(rate_mbps >= 0.7 * PORT_MBPS,
              f"the consoles received {rate_mbps:.0f} Mbit/s through a port of {PORT_MBPS} Mbit/s")
