#!/usr/bin/env python3
"""Consoles whose UDP a provider polices together stay with UDP, although TCP is 20 times as fast.

8 consoles fetch 20 MB each with --rate-limit 20Mbit/s. One policer passes 1 MB/s of UDP to all of them.

Expected: each falls back to TCP, and completes within --deadline 60. CONTROL=1 drops all of their UDP.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "lib"))
from harness import NAME, create_network, mount_tmpfs, report_result, run_tool  # noqa: E402
from crowd import IS_CONTROL, get_console_address, load_firewall_rules  # noqa: E402

CONSOLE_COUNT = 8

network = create_network()
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 29)
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
origins = network.start_origins(2)
publish = network.publish_content(20_000_000, origins)
router = network.start_router("edge", origins)
policer = "" if IS_CONTROL else "limit rate over 1000 kbytes/second burst 30 kbytes"
load_firewall_rules(f"ip daddr 127.1.0.0/16 meta l4proto udp {policer} drop")
fetches = [network.start_fetch(NAME, [f"{router},source={get_console_address(index)}"],
                               Path(f"outputs/{index}"), ["--rate-limit", "20Mbit/s", "--deadline", 60],
                               timeout_s=15) for index in range(CONSOLE_COUNT)]
for fetch in fetches:
    fetch.wait_for_exit(70)
complete_count = sum(fetch.sha256 == publish.sha256 for fetch in fetches)
report_result(complete_count == CONSOLE_COUNT,
              f"expected {CONSOLE_COUNT} complete fetches, got {complete_count}")
