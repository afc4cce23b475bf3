"""Detects this fault: a path over TCP exceeds its byte budget, which does not count its SYN probes.

UDP is blocked, and the router is down three times for 11 s. Expected: the path transfers at most its budget
of 500 kB, in IP bytes of both directions. CONTROL=1 omits the outages.
"""

import re
import time

from crowd import IS_CONTROL, get_console_address, load_firewall_rules
from harness import NAME, create_network, report_result, require_condition, run_tool

BUDGET_BYTES = 500_000

network = create_network()
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
origins = network.start_origins(2)
network.publish_content(3_000_000, origins)
router = network.start_router("edge", origins)
address = get_console_address(0)
load_firewall_rules(f"ip saddr {address} counter\nip daddr {address} counter\n"
                    f"ip saddr {address} meta l4proto udp drop")
fetch = network.start_fetch(NAME, [f"{router},source={address},budget={BUDGET_BYTES}"],
                            arguments=["--rate-limit", "300kbit/s"], timeout_s=16)
for _ in range(0 if IS_CONTROL else 3):
    time.sleep(2.5)
    router.kill_process()
    time.sleep(11)
    router.start_process()
fetch.wait_for_exit(50)
require_condition("budget is exhausted" in fetch.stderr, fetch.format_outcome())
ip_bytes = sum(map(int, re.findall(r"bytes (\d+)", run_tool("nft list table inet faults"))))
report_result(ip_bytes <= BUDGET_BYTES, f"{ip_bytes} IP bytes with a budget of {BUDGET_BYTES}")
