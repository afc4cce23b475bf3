"""Detects this fault: a replaced origin that was only cut off still votes when it returns, and an
acknowledged publish is lost.

Expected: a publish of other bytes under that name fails, and the name keeps its content. With CONTROL=1,
the isolated origin restarts before it returns.
"""

import time

from harness import NAME, create_network, report_result, require_success, run_tool
from operations import IS_CONTROL, wait_until_ready

network = create_network()
second, third, isolated, replacement = origins = network.add_origins(4, {"origin-count": 3})
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins]
for origin in (second, third, isolated):
    origin.start_process()
wait_until_ready(second, third, isolated)
require_success(network.publish_file(network.create_source(1000), "/game/older", [second, third, isolated]))
run_tool("nft add table inet faults")
run_tool("nft add chain inet faults input { type filter hook input priority 0 ; }")
for field in ("sport", "dport"):
    run_tool(f"nft add rule inet faults input udp {field} {isolated.port} drop")
time.sleep(4)
replacement.start_process()
wait_until_ready(replacement)
time.sleep(1)

second.kill_process()
first_publish = network.publish_content(100_000, [third, replacement])
third.kill_process()
replacement.kill_process()
second.start_process()
if IS_CONTROL:
    isolated.restart_process()
run_tool("nft delete table inet faults")
second_publish = network.publish_file(network.create_source(100_000), NAME, [second, isolated])
isolated.kill_process()
third.start_process()
replacement.start_process()
wait_until_ready(second, third, replacement)
fetch = require_success(network.fetch_name(NAME, [third]))
report_result(
    second_publish.exit_code != 0 and fetch.sha256 == first_publish.sha256,
    (
        f"second publish: {second_publish.format_outcome()[:200]}; "
        f"the name has the first content: {fetch.sha256 == first_publish.sha256}"
    ),
)
