"""Detects this fault: after one restore of all origins, an origin that has missed a release no longer learns
it from a router, so a released name is under embargo again.

The name gets a release time after the restore. One origin is down during `release`, and returns after the
other two have stopped. A router that has the release connects to it.
Expected: a fetch through a second, new router exits 0. With CONTROL=1, there is no restore.
"""

import shutil
import time

from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history, wait_until_replicated

NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    running_origins = [origin for origin in origins if origin.process]
    require_success(run_studio_command(network.binary, running_origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
run_command("publish", network.create_source(1000), NAME, "--embargo")
require_condition(wait_until_replicated(origins, 1), "the origins did not copy the content")
if not IS_CONTROL:
    for origin in origins:
        stop_daemon(origin)
        shutil.rmtree(origin.store / "fingerprint")
    for origin in origins:
        origin.start_process()
    recover_history(origins)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
run_command("release", NAME, "--at", "2100-03-01T17:00:00Z")
time.sleep(1)
stop_daemon(origins[0])
run_command("release", NAME)
require_success(network.fetch_name(NAME, [router]))
for origin in origins[1:]:
    stop_daemon(origin)
origins[0].start_process()
time.sleep(5)
fetch = network.fetch_name(NAME, [network.start_router("other", origins)])
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
