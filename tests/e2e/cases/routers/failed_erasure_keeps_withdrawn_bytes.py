"""Detects this fault: if the cache disk returns write errors during an unpublish, the router never erases the
withdrawn bytes after the disk has recovered, and reports no pending erasure.

Promise: docs/router.md, Revoked content. The slots of a revoked content are erased in the background, and
`rankcast_disk_cache_pending_erasures` counts those that remain.
Trigger: writes to the disk cache fail with EIO for 3 s, during which the name is unpublished.
Expected: within 30 s of the recovery, the data file has no generation of the content. CONTROL=1 injects no
error.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import time
from pathlib import Path

from crowd import IS_CONTROL
from forwarding import GENERATION_BYTES, get_disk_status, start_with_write_errors, wait_for_disk_writes
from harness import NAME, create_network, report_result, require_condition, require_success, wait_until

GENERATION_COUNT = 40


def count_stored_generations():
    data = Path("edge/disk/rankcast-cache.data").read_bytes()
    return sum(data[offset:offset + 64] in prefixes for offset in range(0, len(data), GENERATION_BYTES))


network = create_network()
origins = network.start_origins(2)
source = network.publish_content(GENERATION_COUNT * GENERATION_BYTES, origins).file_path.read_bytes()
prefixes = {source[offset:offset + 64] for offset in range(0, len(source), GENERATION_BYTES)}
router = network.add_router("edge", origins, {"disk-cache": "edge/disk", "disk-cache-size": "1GiB"})
error_flag = start_with_write_errors(router)
require_success(network.fetch_name(NAME, [router]))
wait_for_disk_writes(router)
require_condition(count_stored_generations() == GENERATION_COUNT, "the disk cache lacks generations")
time.sleep(2)
if not IS_CONTROL:
    error_flag.touch()
require_success(network.unpublish_name(NAME, origins))
time.sleep(3)
error_flag.unlink(missing_ok=True)
is_erased = wait_until(lambda: count_stored_generations() == 0, 30)
report_result(
    is_erased,
    (
        f"{count_stored_generations()} of {GENERATION_COUNT} withdrawn generations are on disk, and the"
        f" router reports {get_disk_status(router)['pending_erasures']} pending erasures"
    ),
)
