"""Detects this fault: after the link to a parent starts to drop packets above 1,000 bytes, a burst of
misses blocks an edge, although its other parent works.

Expected: every fetch exits 0. CONTROL=1 omits the packet drops.
"""

import signal
import time

from harness import create_network, report_result, require_condition, require_success, run_tool, wait_until
from crowd import IS_CONTROL, get_console_address, load_firewall_rules

CONSOLE_COUNT, MAX_TRIAL_COUNT = 48, 15


def run_trial(trial_index):
    """Starts a new edge, and returns its failed fetches."""
    near_link, far_link = (network.add_link(parent, 200, 20) for parent in (near_parent, far_parent))
    edge = network.start_router(f"edge{trial_index}", [near_link, far_link])
    require_condition(
        wait_until(lambda: edge.get_status()["catalog"]["is_synchronized"], 10),
        f"{edge.label} has no catalog",
    )
    time.sleep(0.7)
    if not IS_CONTROL:
        port = near_link.address.split(":")[1]
        load_firewall_rules(
            f"udp dport {port} meta length > 1000 drop\nudp sport {port} meta length > 1000 drop"
        )
    edge.process.send_signal(signal.SIGSTOP)
    fetches = [
        network.start_fetch(
            f"/cilverne/title/{index}", [f"{edge},source={get_console_address(index)}"], timeout_s=30
        )
        for index in range(CONSOLE_COUNT)
    ]
    time.sleep(0.1)
    edge.process.send_signal(signal.SIGCONT)
    failures = [fetch for fetch, sha256 in zip(fetches, hashes) if fetch.wait_for_exit().sha256 != sha256]
    print(
        f"trial {trial_index}: {len(failures)} failures; neighbors:",
        *(neighbor["state"] for neighbor in edge.get_status()["neighbors"]),
    )
    for child in (edge, near_link, far_link):
        child.kill_process()
    return failures


network = create_network()
run_tool("ip link set lo mtu 1500 gso_max_segs 1")
origins = network.start_origins(2)
hashes = [
    require_success(
        network.publish_file(network.create_source(100_000), f"/cilverne/title/{index}", origins)
    ).sha256
    for index in range(CONSOLE_COUNT)
]
near_parent = network.start_router("near_parent", origins)
far_parent = network.start_router("far_parent", [network.start_router("core", origins)])
for trial_index in range(MAX_TRIAL_COUNT):
    if failures := run_trial(trial_index):
        report_result(
            False,
            (
                f"expected {CONSOLE_COUNT} complete fetches, got {CONSOLE_COUNT - len(failures)}:"
                f" {failures[0].format_outcome()}"
            ),
        )
report_result(True, f"all fetches of {MAX_TRIAL_COUNT} trials are complete")
