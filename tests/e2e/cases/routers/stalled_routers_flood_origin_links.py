"""Detects this fault: each stall of an edge router floods its announcement again, and delays multiply the
flood.

Promise: timeouts cause no retransmission storm. The limit is that of the other flooded reports,
docs/overflow.md: "at most about 20 kB/s per link".
Trigger: no console fetches. Each of 60 edge routers is stopped for 0.5 to 0.9 s at a time, for 35% of the
time. The round trip between origins and core routers varies from 20 to 600 ms. The flood grows with the
number of edge routers, of which the release has eight times as many.
Expected: the origins send at most 20 kB/s per link. With CONTROL=1, no router is stopped.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

from harness import create_network, report_result
from operations import IS_CONTROL
from scale import run_scenario

EDGE_COUNT, ORIGIN_LINK_COUNT, START_S, END_S, MAX_KB_PER_S = 60, 12, 5, 20, 20
SCENARIO = f"""
schema_version = 1
run = {{ cores = 2, timeout_s = {END_S + 5} }}
link_classes.backbone = {{ downlink_mbps = 2000, uplink_mbps = 2000, rtt_ms = 20 }}
node_groups = [
  {{ name = "origin", role = "origin", count = 4 }},
  {{ name = "core", role = "router", count = 4, cache_mib = 16 }},
  {{ name = "regional", role = "router", count = 15, cache_mib = 16 }},
  {{name = "edge", role = "router", count = {EDGE_COUNT}, region_count = {EDGE_COUNT // 2}, cache_mib = 16}},
]
links = [
  {{ downstream = "core", upstream = "origin", link_class = "delayed", degree = 3 }},
  {{ downstream = "regional", upstream = "core", link_class = "backbone", degree = 2 }},
  {{ downstream = "edge", upstream = "regional", link_class = "backbone", degree = 2 }},
]
content = [{{ name = "patch", size_bytes = 1000 }}]

[link_classes.delayed]
downlink_mbps = 2000
uplink_mbps = 2000
rtt_ms = 20
rtt_multipliers = [1, 1, 5, 1, 23, 1, 14, 1, 1, 30, 2, 1, 13, 1, 1, 28]
rtt_interval_s = 0.2

# It makes the edge routers announce themselves, and keeps the run alive until the end.
[[client_groups]]
name = "console"
count = 1
content = "patch"
arrival = {{ start_s = {END_S}, end_s = {END_S + 0.1} }}
interfaces = [{{ link_class = "backbone", router_group = "edge", discovery = true }}]
"""


def format_pauses(edge_index, rng):
    text, time_s = "", 0
    while (time_s := time_s + rng.expovariate(1 / 1.3)) < END_S - 1:
        duration_s = rng.uniform(0.5, 0.9)
        text += (
            f'[[faults]]\nat_s = {time_s:.3f}\naction = "pause"\ngroup = "edge"\nindices = [{edge_index}]\n'
            f"duration_s = {duration_s:.3f}\n"
        )
        time_s += duration_s + 0.01
    return text


network = create_network()
faults = "" if IS_CONTROL else "".join(format_pauses(index, network.rng) for index in range(EDGE_COUNT))
series = run_scenario(network, SCENARIO + faults)["series"]
sent_bytes = sum(
    series["origin_bytes_sent"][round(START_S / series["interval_s"]):round(END_S / series["interval_s"])]
)
kb_per_s = sent_bytes / 1000 / (END_S - START_S) / ORIGIN_LINK_COUNT
report_result(kb_per_s <= MAX_KB_PER_S, f"without any fetch, the origins sent {kb_per_s:.1f} kB/s per link")
