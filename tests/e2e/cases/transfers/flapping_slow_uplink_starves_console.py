"""Detects this fault: short outages of a saturated uplink make a console time out, although the uplink
delivers for most of the time.

Expected: no fetch exits 3 with --timeout 12. CONTROL=1 omits the outages.
"""

import os
import time

from harness import create_network, report_result, require_success, wait_until
from crowd import IS_CONTROL, clear_firewall_rules, get_console_address, load_firewall_rules

CONSOLE_COUNT, DURATION_S = 4, 45
UP_S, DOWN_S = float(os.environ.get("UP_S", 2.3)), float(os.environ.get("DOWN_S", 0.7))

network = create_network()
origins = network.start_origins(2)
for index in range(CONSOLE_COUNT):
    require_success(
        network.publish_file(network.create_source(20_000_000), f"/cilverne/title/{index}", origins)
    )
parent = network.start_router("parent", origins)
uplink = network.add_link(parent, 2, 30, buffer_ms=100)
router = network.start_router("edge", [uplink])
wait_until(lambda: router.get_status()["catalog"]["is_synchronized"], 10)
fetches = [
    network.start_fetch(
        f"/cilverne/title/{index}", [f"{router},source={get_console_address(index)}"], timeout_s=12
    )
    for index in range(CONSOLE_COUNT)
]
end_time = time.monotonic() + DURATION_S
while time.monotonic() < end_time and all(fetch.process.poll() is None for fetch in fetches):
    time.sleep(UP_S)
    if not IS_CONTROL:
        port = uplink.address.split(":")[1]
        load_firewall_rules(f"udp dport {port} drop\nudp sport {port} drop")
    time.sleep(DOWN_S)
    clear_firewall_rules()
failures = [fetch.wait_for_exit() for fetch in fetches if fetch.process.poll() not in (None, 0)]
report_result(
    not failures,
    f"expected no failed fetch in {DURATION_S} s, got {failures[0].format_outcome() if failures else 'none'}",
)
