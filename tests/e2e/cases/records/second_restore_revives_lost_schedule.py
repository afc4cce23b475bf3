"""Detects this fault: after two restores of all origins within an hour, a router that still has the lost
changes from between them overrides a postponement.

Expected: the name keeps the latest release time. With CONTROL=1, there is only the second restore.
"""

import signal
import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from origin_support import back_up_stores, restore_stores

NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
run_command("publish", network.create_source(100_000), NAME, "--embargo")
back_up_stores(origins)
if not IS_CONTROL:
    restore_stores(origins)
router = network.start_router("edge", origins)
wait_until_ready(router)
for day in range(1, 5):
    run_command("release", NAME, "--at", f"2100-03-0{day}T17:00:00Z")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
run_command("release", NAME, "--at", "2101-03-01T17:00:00Z")
router.process.send_signal(signal.SIGCONT)
time.sleep(8)
embargoes = str(run_command("embargoes").result)
report_result("2101-03-01" in embargoes, f"expected the release time 2101-03-01, got {embargoes}")
