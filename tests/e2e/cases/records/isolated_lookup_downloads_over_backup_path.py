"""Detects this fault: an update downloads over its backup path, although the main path delivers data.

Trigger: the router of the main path has the whole version in its cache, and has lost its uplink. The update
looks up a rollback delta, which does not exist.
Expected: the backup path carries no content. CONTROL=1 keeps the uplink.
"""

import time

from harness import report_result, require_condition, require_success
from operations import read_tree, run_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

SIZE_BYTES = 16_000_000

studio = Studio(2)
network = studio.network
uplink = network.add_link(studio.router, 1000, 1)
main_router = network.start_router("main", [uplink])
wait_until_ready(*studio.origins, studio.router, main_router)
files = {"game": generate_bytes(2, SIZE_BYTES)}
studio.publish_tree("1", {"game": generate_bytes(1, 3_000_000)})
studio.publish_tree("2", files)
for label, output in (("1", "output"), ("2", "other-console")):
    require_success(run_fetch(network.binary, [f"{main_router},pinned"], get_name(label), output))
if not IS_CONTROL:
    uplink.kill_process()
    time.sleep(8)
paths = [f"{network.add_link(main_router, 30, 10)},pinned",
         f"{network.add_link(studio.router, 30, 40)},pinned,backup"]
fetch = require_success(run_fetch(network.binary, paths, get_name("2"), "output", timeout_s=30))
require_condition(read_tree("output") == files, "the output differs from version 2")
main_bytes, backup_bytes = (path["bytes_received"] for path in fetch.result["paths"])
report_result(backup_bytes < SIZE_BYTES // 20,
              f"the main path has received {main_bytes} bytes, and the backup path {backup_bytes}")
