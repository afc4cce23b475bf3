"""`rollout` reports a content as cached that is only on a disk which the router knows to be unresponsive.

Promise: docs/rollout.md: the command shows which routers are warm. docs/router.md: misses bypass a disk that
hangs.
Trigger: the content is on the disk after a restart, and the disk then hangs. A read has timed out before the
command.
Expected: a router that is reported as warm serves the content during an outage of the origins. With
CONTROL=1, the disk responds.
"""

from crowds import get_rollout
from forwarding import PausableDisk, start_prefetch, wait_for_disk_writes
from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, restart_daemon, wait_until_ready

OTHER_NAME, SIZE_BYTES = "/cilverne/starfall/notes", 10_000_000

network = create_network()
origins = network.start_origins(2)
network.publish_content(SIZE_BYTES, origins)
require_success(network.publish_file(network.create_source(100_000), OTHER_NAME, origins))
disk = PausableDisk("disk")
router = network.start_router(
    "edge", origins, {"cache-size": "256MiB", "disk-cache": "disk", "disk-cache-size": "128MiB"}
)
for name in (NAME, OTHER_NAME):
    require_success(start_prefetch(network, name, router).wait_for_exit())
wait_for_disk_writes(router)
restart_daemon(router)
wait_until_ready(router)
if not IS_CONTROL:
    disk.pause_io()
require_success(network.fetch_name(OTHER_NAME, [router]))
status = get_rollout(network, NAME, router)["routers"][0]
for origin in origins:
    origin.kill_process()
fetch = network.fetch_name(NAME, [router])
disk.resume_io()
report_result(
    status["cached_bytes"] < SIZE_BYTES or fetch.exit_code == 0,
    (
        f"rollout reports {status['cached_bytes']} of {SIZE_BYTES} bytes as cached; the fetch exits"
        f" {fetch.exit_code}"
    ),
)
