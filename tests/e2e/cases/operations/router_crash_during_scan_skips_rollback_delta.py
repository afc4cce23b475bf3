"""Detects this fault: a fetch does not fail over while it looks up a rollback delta, so it stalls for 5 s or
more, and then downloads the changed files whole.

Trigger: a console rolls back from version 2 to version 1. The first of the two routers of its path gets
SIGKILL while the console reads its installed files. The second router is healthy.
Expected: the console continues through the second router within about 1 s, and downloads only the delta.
CONTROL=1 kills the router before the fetch starts.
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
failing_router = network.start_router("failing", studio.origins)
wait_until_ready(*studio.origins, studio.router, failing_router)
files = {"game": generate_bytes(1, SIZE_BYTES)}
studio.publish_tree("1", files)
studio.publish_tree("2", {"game": flip_scattered_bits(files["game"], 0)}, "--base", get_name("1"))
require_success(studio.fetch_name(get_name("2"), "output"))
if IS_CONTROL:
    failing_router.kill_process()
fetch = start_fetch(network.binary, [f"{failing_router},{studio.router}"], get_name("1"), "output",
                    timeout_s=60)
while not IS_CONTROL and count_read_bytes(fetch) < SIZE_BYTES // 10:
    require_condition(fetch.process.poll() is None, "the fetch has ended before the fault")
    time.sleep(0.001)
failing_router.kill_process()
require_success(fetch.wait_for_exit())
require_condition(read_tree("output") == files, "the output differs from version 1")
received_bytes = count_received_bytes(fetch)
report_result(received_bytes < SIZE_BYTES // 10,
              f"expected less than {SIZE_BYTES // 10} bytes, got {received_bytes} in {fetch.elapsed_s:.1f} s")
