"""Detects this fault: after two restores of all origins within an hour, an origin that has missed a
postponement takes a router's lost schedule, which then replaces the postponement on all origins.

Trigger: that origin reaches the router before it reaches another origin.

Expected: the name keeps the postponed time. With CONTROL=1, it reaches the other origins first.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from origin_support import back_up_stores, restore_stores

POSTPONED_TIME = "2101-03-01T17:00:00Z"


def run_command(target_origins, *arguments):
    return require_success(run_studio_command(network.binary, target_origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
run_command(origins, "publish", network.create_source(1000), NAME, "--embargo")
back_up_stores(origins)
restore_stores(origins)
router = network.start_router("edge", origins[2:])
wait_until_ready(router)
for day in range(1, 4):
    run_command(origins, "release", NAME, "--at", f"2100-03-0{day}T17:00:00Z")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
stop_daemon(origins[2])
run_command(origins[:2], "release", NAME, "--at", POSTPONED_TIME)
paused_origins = [] if IS_CONTROL else origins[:2]
for origin in paused_origins:
    origin.process.send_signal(signal.SIGSTOP)
origins[2].start_process()
if IS_CONTROL:
    wait_until_ready(*origins)
router.process.send_signal(signal.SIGCONT)
time.sleep(3)
for origin in paused_origins:
    origin.process.send_signal(signal.SIGCONT)
wait_until_ready(*origins)
release_time = run_command(origins, "embargoes").result["publications"][0]["release_at"]
report_result(release_time == POSTPONED_TIME, f"expected {POSTPONED_TIME}, got {release_time}")
