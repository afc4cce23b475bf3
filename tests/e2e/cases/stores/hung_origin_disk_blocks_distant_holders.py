"""Detects this fault: an origin whose disk hangs keeps its route, so fetches time out if the other
holders are 5 hops further.

Expected: the fetch exits 0, from the other holders. With CONTROL=1, the near origin is killed instead.
"""

import signal
import subprocess
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, wait_until
from operations import IS_CONTROL, get_admin_response, wait_until_ready
from origin_support import start_mesh

network = create_network()
origins = network.add_origins(3)
Path("backing").mkdir()
file_system = subprocess.Popen(["bindfs", "-f", "backing", origins[0].directory])
require_condition(wait_until(origins[0].directory.is_mount, 5), "bindfs did not mount the disk")
start_mesh(origins)
peers = origins[1:]
for index in range(5):
    peers = [network.start_router(f"router{index}", peers)]
edge = network.start_router("edge", [origins[0], *peers])
publish = network.publish_content(5_000_000, origins)
wait_until_ready(*origins, edge)
require_condition(wait_until(lambda: len(edge.get_status()["routes"]) == 3, 5), "the edge lacks a route")
if IS_CONTROL:
    origins[0].kill_process()
else:
    file_system.send_signal(signal.SIGSTOP)
fetch = network.fetch_name(NAME, [edge], timeout_s=20)
if not IS_CONTROL:
    print("/readyz of the origin:", get_admin_response(origins[0], "/readyz")[0])
file_system.send_signal(signal.SIGCONT)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
