"""Detects this fault: after two restores of all origins within an hour, an origin that has missed a
repeated publish takes a router's unpublish from between the restores, and spreads it.

Trigger: that origin reaches the router before it reaches another origin.

Expected: the name stays published. With CONTROL=1, the origin reaches the others first.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from origin_support import back_up_stores, restore_stores


def run_command(target_origins, *arguments):
    return require_success(run_studio_command(network.binary, target_origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
source = network.create_source(1000)
run_command(origins, "publish", source, NAME)
back_up_stores(origins)
restore_stores(origins)
router = network.start_router("edge", origins[2:])
wait_until_ready(router)
run_command(origins, "unpublish", NAME)
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
stop_daemon(origins[2])
run_command(origins[:2], "publish", source, NAME)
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
fetch = network.fetch_name(NAME, origins)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
