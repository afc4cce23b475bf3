"""Detects this fault: after three restores of all origins within an hour, a router's schedule from before the
second one replaces a postponement that the last backup has.

Expected: the name keeps the postponed time. With CONTROL=1, there is no third restore.
"""

import shutil
import signal
import time

from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from origin_support import back_up_stores, restore_stores

POSTPONED_TIME = "2101-03-01T17:00:00Z"


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
run_command("publish", network.create_source(1000), NAME, "--embargo")
back_up_stores(origins)
restore_stores(origins)
router = network.start_router("edge", origins)
wait_until_ready(router)
for day in range(1, 4):
    run_command("release", NAME, "--at", f"2100-03-0{day}T17:00:00Z")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
run_command("release", NAME, "--at", POSTPONED_TIME)
time.sleep(1)
if not IS_CONTROL:
    for origin in origins:
        shutil.rmtree(origin.directory / "backup")
    back_up_stores(origins)
    restore_stores(origins)
router.process.send_signal(signal.SIGCONT)
time.sleep(3)
release_time = run_command("embargoes").result["publications"][0]["release_at"]
report_result(release_time == POSTPONED_TIME, f"expected {POSTPONED_TIME}, got {release_time}")
