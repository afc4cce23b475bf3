"""Detects this fault: when the link between two peers starts to drop full-size packets, a generation that
is in transit on it is never completed.

Expected: every fetch exits 0. CONTROL=1 omits the fault. With FAULT_TIME=start the link drops from the
start, and the fetches complete.
"""

import os
import time

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from crowd import IS_CONTROL, get_console_address, load_firewall_rules, read_metrics

CONSOLE_COUNT, EDGE_COUNT = 4, 3


def start_peer_group(index):
    """Returns an edge, and the port of the link to its peer."""
    peer = network.start_router(f"peer{index}", origins)
    peer_link = network.add_link(peer, 20, 10)
    edge = network.start_router(f"edge{index}", [peer_link, network.add_link(origins[0], 20, 10)])
    require_condition(
        wait_until(lambda: read_metrics(edge)["rankcast_routing_group_peers"] == 1, 10),
        "no peer group has formed",
    )
    return edge, peer_link.address.split(":")[1]


network = create_network()
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
origins = network.start_origins(2)
hashes = [
    require_success(
        network.publish_file(network.create_source(5_000_000), f"/cilverne/title/{index}", origins)
    ).sha256
    for index in range(CONSOLE_COUNT)
]
groups = [start_peer_group(index) for index in range(EDGE_COUNT)]
rules = "\n".join(
    f"udp {field} {port} meta length > 1200 drop" for _, port in groups for field in ("sport", "dport")
)
if os.environ.get("FAULT_TIME") == "start":
    load_firewall_rules(rules)
fetches = [
    (
        network.start_fetch(
            f"/cilverne/title/{index}", [f"{edge},source={get_console_address(index)}"], timeout_s=60
        ),
        hashes[index],
    )
    for edge, _ in groups
    for index in range(CONSOLE_COUNT)
]
time.sleep(1.5)
if not IS_CONTROL:
    load_firewall_rules(rules)
failures = [fetch for fetch, sha256 in fetches if fetch.wait_for_exit().sha256 != sha256]
for fetch in failures:
    print(fetch.format_outcome())
report_result(
    not failures,
    f"expected {len(fetches)} complete fetches on {EDGE_COUNT} edges, got {len(fetches) - len(failures)}",
)
