"""The last record of a mirror path without budget lets a fetch commit a version that the mirror has
withdrawn.

Promise: docs/mirrors.md: "A fetch reads the record each minute, and commits only while it is valid".
Trigger: a console reaches one mirror over two paths, and exhausts the budget of one. The studio unpublishes
the version and runs `mirror`; the CDN still has the objects. The other path reads the record again, and gets
status 404.
Expected: the fetch fails. With CONTROL=1, the second path has no budget.
"""

import shutil
import time

from connectors import MirroredNetwork, MirrorServer
from harness import NAME, report_result, require_success, require_trigger
from operations import IS_CONTROL

LIFETIME_S = 60  # A fetch reads the record again after half of it.

studio = MirroredNetwork()
studio.require_command("publish", studio.network.create_source(10_000_000), NAME)
require_success(studio.run_mirror("--lifetime", LIFETIME_S))
shutil.copytree("mirror", "cdn")
server = MirrorServer("cdn", bytes_per_second=250_000)
second_path = f"{server},source=127.0.0.2" + ("" if IS_CONTROL else ",budget=1MB")
fetch = studio.start_fetch(NAME, [server, second_path], "output", timeout_s=12)
time.sleep(15)
studio.require_command("unpublish", NAME)
require_success(studio.run_mirror("--lifetime", LIFETIME_S))
shutil.rmtree("cdn/names")
shutil.copytree("mirror/names", "cdn/names")
request_count = len(server.requested_paths)
fetch.wait_for_exit()
record_request_count = sum(path.startswith("/names/") for path in server.requested_paths[request_count:])
require_trigger(record_request_count > 0, "the fetch has not read the record again")
report_result(
    fetch.exit_code != 0,
    f"{fetch.format_outcome()}, after {record_request_count} responses without the record",
)
