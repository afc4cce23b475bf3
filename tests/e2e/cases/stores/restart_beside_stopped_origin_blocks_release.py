"""Detects this fault: detects this fault: two running origins of three miss a scheduled release after one
of them has restarted.

Expected: a fetch exits 0 within 10 s of the release time. With CONTROL=1, no origin restarts.
"""

import time

from harness import NAME, create_network, report_result, require_success, wait_until
from operations import IS_CONTROL, restart_daemon, run_studio_command, stop_daemon, wait_until_ready
from studio import format_time

network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
source = network.create_source(1_000_000)
require_success(run_studio_command(network.binary, origins, "publish", source, NAME, "--embargo"))
release_time = time.time() + 8
require_success(
    run_studio_command(network.binary, origins, "release", NAME, "--at", format_time(release_time))
)
wait_until_ready(*origins)
time.sleep(2)
stop_daemon(origins[2])
if not IS_CONTROL:
    restart_daemon(origins[1])
time.sleep(max(0, release_time - time.time()))
is_released = wait_until(lambda: network.fetch_name(NAME, [router]).exit_code == 0, 10)
fetch = network.fetch_name(NAME, [router])
release = run_studio_command(network.binary, origins[:2], "release", NAME, timeout_s=3)
print(origins[1].get_status()["voting"])
print(f"manual release: {release.format_outcome()}")
report_result(is_released, f"expected fetch exit 0 after the release time, got {fetch.format_outcome()}")
