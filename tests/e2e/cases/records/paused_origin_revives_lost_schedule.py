"""Detects this fault: after two restores of all origins within an hour, one origin that was down during a
postponement lets a router's lost schedule override it, and the build becomes public early.

Trigger: a router that has the schedule from between the restores returns after the postponement. That
origin has copied the postponement from the others by then, and another has restarted since it.

Expected: the name keeps the postponed time. With CONTROL=1, no origin stops.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, restart_daemon, run_studio_command, stop_daemon, wait_until_ready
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
router = network.start_router("edge", origins)
wait_until_ready(router)
for day in range(1, 4):
    run_command(origins, "release", NAME, "--at", f"2100-03-0{day}T17:00:00Z")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
if not IS_CONTROL:
    stop_daemon(origins[2])
run_command(origins[:2], "release", NAME, "--at", POSTPONED_TIME)
if not IS_CONTROL:
    origins[2].start_process()
    wait_until_ready(*origins)
    restart_daemon(origins[0])
wait_until_ready(*origins)
router.process.send_signal(signal.SIGCONT)
time.sleep(8)
embargoes = str(run_command(origins, "embargoes").result)
report_result(POSTPONED_TIME in embargoes, f"expected the release time {POSTPONED_TIME}, got {embargoes}")
