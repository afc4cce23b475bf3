"""Detects this fault: the lookup of a rollback delta does not fail over from a router without a catalog.

Trigger: a console rolls back from version 2 to version 1. While it reads its installed files, the first of
the two routers of its path restarts, and cannot reach the origins. The second router is healthy.
Expected: the console downloads only the delta, through the second router. CONTROL=1 keeps the first router
down.
"""

import time
from pathlib import Path

from harness import report_result, require_condition, require_success
from operations import read_tree, start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, count_received_bytes, flip_scattered_bits, generate_bytes, get_name

SIZE_BYTES = 60_000_000


def count_read_bytes(command):
    return int(Path(f"/proc/{command.process.pid}/io").read_text().split()[1])


studio = Studio(2)
network = studio.network
uplink = network.add_link(studio.router, 1000, 1)
failing_router = network.start_router("failing", [uplink])
wait_until_ready(*studio.origins, studio.router, failing_router)
files = {"game": generate_bytes(1, SIZE_BYTES)}
studio.publish_tree("1", files)
studio.publish_tree("2", {"game": flip_scattered_bits(files["game"], 0)}, "--base", get_name("1"))
require_success(studio.fetch_name(get_name("2"), "output"))
fetch = start_fetch(network.binary, [f"{failing_router},{studio.router}"], get_name("1"), "output",
                    timeout_s=60)
while count_read_bytes(fetch) < SIZE_BYTES // 10:
    require_condition(fetch.process.poll() is None, "the fetch has ended before the fault")
    time.sleep(0.001)
uplink.kill_process()
failing_router.kill_process()
if not IS_CONTROL:
    failing_router.start_process()
require_success(fetch.wait_for_exit())
require_condition(read_tree("output") == files, "the output differs from version 1")
received_bytes = count_received_bytes(fetch)
report_result(received_bytes < SIZE_BYTES // 10,
              f"expected less than {SIZE_BYTES // 10} bytes, got {received_bytes} in {fetch.elapsed_s:.1f} s")
