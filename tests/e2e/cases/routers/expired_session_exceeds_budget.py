"""Detects this fault: the Data packets that are lost at the end of a session do not count against a byte
budget.

Promise: docs/fetching.md, Paths: a path transfers at most `budget` IP bytes, "in both directions and
including lost packets".
Trigger: the console receives nothing three times for 7 s, so that the router ends its session.
Expected: at most 20 MB of IP packets are sent to and from the console. CONTROL=1 uses outages of 2 s, which
the session survives.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os
import re
import subprocess
import time

from harness import NAME, create_network, report_result, require_condition, run_tool

BUDGET_BYTES, CONSOLE_ADDRESS = 20_000_000, "127.1.0.1"
OUTAGE_S = 2 if os.environ.get("CONTROL") == "1" else 7
RULES = f"""
table ip paths {{
  chain sent {{
    type filter hook output priority 0
    ip saddr {CONSOLE_ADDRESS} counter
    ip daddr {CONSOLE_ADDRESS} counter
  }}
  chain received {{
    type filter hook input priority 0
  }}
}}
"""

network = create_network()
subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
origins = network.start_origins(2)
network.publish_content(30_000_000, origins)
link = network.add_link(network.start_router("edge", origins), 20, 60)
fetch = network.start_fetch(NAME, [f"{link},source={CONSOLE_ADDRESS},budget={BUDGET_BYTES}"], timeout_s=12)
for _ in range(3):
    time.sleep(2)
    run_tool(f"nft add rule ip paths received ip daddr {CONSOLE_ADDRESS} drop")
    time.sleep(OUTAGE_S)
    run_tool("nft flush chain ip paths received")
fetch.wait_for_exit(40)
require_condition("budget is exhausted" in fetch.stderr, fetch.format_outcome())
ip_bytes = sum(map(int, re.findall(r"bytes (\d+)", run_tool("nft list chain ip paths sent"))))
report_result(ip_bytes <= BUDGET_BYTES, f"{ip_bytes} IP bytes with a budget of {BUDGET_BYTES}")
