"""Detects this fault: when the link from one of two parents falls to 100 kbit/s during fetches, an edge
leaves generations on it, and fetches stall.

Expected: every fetch exits 0 with --timeout 10. CONTROL=1 drops all packets of that link instead.
"""

import time
from pathlib import Path

from harness import (
    create_network,
    mount_tmpfs,
    report_result,
    require_condition,
    require_success,
    run_tool,
    wait_until,
)
from crowd import IS_CONTROL, get_console_address, load_firewall_rules

CONSOLE_COUNT, EDGE_COUNT = 4, 12


def start_edge(index):
    """Returns an edge, and the port of its link to the first parent."""
    links = [network.add_link(parent, 200, 20) for parent in parents]
    edge = network.start_router(f"edge{index}", links)
    require_condition(
        wait_until(lambda: edge.get_status()["catalog"]["is_synchronized"], 10),
        f"{edge.label} has no catalog",
    )
    return edge, links[0].address.split(":")[1]


network = create_network()
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 30)
origins = network.start_origins(2)
hashes = [
    require_success(
        network.publish_file(network.create_source(4_000_000), f"/cilverne/title/{index}", origins)
    ).sha256
    for index in range(CONSOLE_COUNT)
]
parents = [network.start_router(f"parent{index}", origins) for index in range(2)]
edges = [start_edge(index) for index in range(EDGE_COUNT)]
fetches = []
for edge, port in edges:
    fetches += [
        (
            network.start_fetch(
                f"/cilverne/title/{index}",
                [f"{edge},source={get_console_address(index)}"],
                Path(f"outputs/{edge.label}-{index}"),
                ["--rate-limit", "20Mbit/s"],
                timeout_s=10,
            ),
            hashes[index],
        )
        for index in range(CONSOLE_COUNT)
    ]
    time.sleep(0.5)
    load_firewall_rules(
        f"udp sport {port} {'' if IS_CONTROL else 'meta length > 1100 limit rate over 10/second'} drop"
    )
failures = [fetch for fetch, sha256 in fetches if fetch.wait_for_exit().sha256 != sha256]
report_result(
    not failures,
    f"expected {len(fetches)} complete fetches, got {len(fetches) - len(failures)}"
    + (f": {failures[0].format_outcome()}" if failures else ""),
)
