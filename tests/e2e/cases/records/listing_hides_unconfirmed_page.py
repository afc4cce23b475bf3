"""Detects this fault: `list` gives no warning for an outdated first page if a later page is confirmed.

Expected: a warning, an error, or the current names. With CONTROL=1, the partition outlasts the listing.
"""

import subprocess
import time

from harness import create_network, report_result, require_condition, require_success, start_relay, wait_until
from operations import IS_CONTROL, start_rankcast, wait_until_ready

received_bytes, is_relay_blocking = 0, True


def forward_payload(payload, is_downlink):
    """Drops all datagrams from the middle of the first page until `is_relay_blocking` is false."""
    global received_bytes
    received_bytes += len(payload) * is_downlink
    return None if is_relay_blocking and received_bytes > 10_000 else payload


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
source = network.create_source(100)
for name in ["/game/a-withdrawn", *(f"/game/{'n' * 450}{index}" for index in range(60))]:
    require_success(network.publish_file(source, name, origins))
ports = {origin.port for origin in origins[1:]}
run_nft(
    "add table inet faults\nadd chain inet faults input { type filter hook input priority 0; }\n"
    f"add rule inet faults input udp sport {origins[0].port} udp dport {ports} drop\n"
    f"add rule inet faults input udp dport {origins[0].port} udp sport {ports} drop\n"
)
require_condition(wait_until(lambda: not origins[0].get_status()["routes"], 15), "the routes remain")
require_success(network.publish_file(source, "/game/a-published", origins[1:]))
require_success(network.unpublish_name("/game/a-withdrawn", origins[1:]))

command = start_rankcast(
    network.binary,
    "list",
    "--via",
    start_relay(origins[0], forward_payload),
    "--trust",
    "keys/publisher.pub",
    "--timeout",
    20,
)
require_condition(wait_until(lambda: received_bytes > 10_000, 10), "the first page did not start")
if not IS_CONTROL:
    run_nft("delete table inet faults")
    require_condition(wait_until(lambda: len(origins[0].get_status()["routes"]) == 2, 8), "no route returns")
time.sleep(0.3)
is_relay_blocking = False
command.wait_for_exit()
names = [item["name"] for item in command.result.get("publications", []) if "/a-" in item["name"]]
report_result(
    command.exit_code != 0 or "warning" in command.stderr or names == ["/game/a-published"],
    f"expected a warning or ['/game/a-published'], got {names} with {command.format_outcome()}",
)
