"""Detects this fault: over TCP, one burst of lost downlink packets ends a fetch with --timeout 12,
although the router is healthy.

Expected: the fetch completes. CONTROL=1 omits the burst. TRANSPORT=udp applies the same burst without
blocking UDP.
"""

import os
import time

from harness import NAME, create_network, report_result, run_tool
from crowd import IS_CONTROL, get_console_address, load_firewall_rules

BURST_PACKET_COUNT = int(os.environ.get("BURST_PACKET_COUNT", 390))

network = create_network()
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
origins = network.start_origins(2)
publish = network.publish_content(5_000_000, origins)
router = network.start_router("edge", origins)
console_address = get_console_address(0)
if os.environ.get("TRANSPORT") != "udp":
    load_firewall_rules(f"ip saddr {console_address} meta l4proto udp drop")
fetch = network.start_fetch(
    NAME, [f"{router},source={console_address}"], arguments=["--rate-limit", "5Mbit/s"], timeout_s=12
)
time.sleep(1.5)
if not IS_CONTROL:
    load_firewall_rules(
        f"ip daddr {console_address} numgen inc mod 1000000 < {BURST_PACKET_COUNT} counter drop"
    )
fetch.wait_for_exit(100)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
