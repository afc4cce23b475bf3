#!/usr/bin/env python3
"""`channel wait` misses a change for good if its router's larger UDP packets are dropped during the wait.

Trigger: the path has two routers. During the wait, UDP packets above 576 bytes from the first router start to
be dropped, while keepalives pass. The console does not know that the router is repeating a record to it, so
it tries neither TCP nor the second router. A new fetch over the same path succeeds at once.

Expected: `channel wait` exits 0. With CONTROL=1, all UDP packets of the first router to clients are dropped.
"""

import time

from harness import TRUST_ARGUMENTS, report_result, require_condition, require_success, run_tool
from operations import start_fetch, start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, get_name

studio = Studio()
second_router = studio.network.start_router("second", studio.origins)
wait_until_ready(studio.router, second_router)
channel_name, path = get_name("stable"), f"{studio.router},{second_router}"
for label in ("1.0", "2.0"):
    studio.publish_tree(label, {"game": label.encode()}, "--embargo")
    studio.require_command("release", get_name(label))
studio.require_command("channel", "set", channel_name, get_name("2.0"))
command = start_rankcast(studio.network.binary, "channel", "wait", channel_name, "--after", 1, "--via", path,
                         *TRUST_ARGUMENTS, "--deadline", 25)
time.sleep(2)
require_condition(command.process.poll() is None, "`channel wait` does not wait")
run_tool("nft add table inet faults")
run_tool("nft add chain inet faults input { type filter hook input priority 0 ; }")
run_tool(f"nft add rule inet faults input udp sport {studio.router.port} udp dport != "
         f"{ {origin.port for origin in studio.origins} } meta length > {0 if IS_CONTROL else 576} drop")
studio.require_command("channel", "set", channel_name, get_name("1.0"))
require_success(start_fetch(studio.network.binary, [path], channel_name, "output").wait_for_exit())
command.wait_for_exit()
report_result(command.exit_code == 0, f"expected exit 0, got {command.format_outcome()[:30]}")
