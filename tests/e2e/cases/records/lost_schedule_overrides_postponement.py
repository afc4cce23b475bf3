"""Detects this fault: after a restore of all origins, a router returns a lost schedule, and a postponed
build goes public.

Expected: the name stays under embargo (exit 5) after the time of the lost schedule. With CONTROL=1, the
router is not paused.
"""

import shutil
import signal
import time

from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, run_fetch, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history
from studio import format_time

STAGED_NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
router = network.start_router("parent", origins)
wait_until_ready(*origins, router)
run_command("publish", network.create_source(100_000), STAGED_NAME, "--embargo")
for origin in origins:
    stop_daemon(origin)
    shutil.copytree(origin.store, origin.directory / "backup")
    origin.start_process()
    wait_until_ready(origin)

lost_release_time = time.time() + 30
run_command("release", STAGED_NAME, "--at", format_time(lost_release_time - 1))
run_command("release", STAGED_NAME, "--at", format_time(lost_release_time))
time.sleep(0.5)
if not IS_CONTROL:
    router.process.send_signal(signal.SIGSTOP)
for origin in origins:
    origin.kill_process()
for origin in origins:
    shutil.rmtree(origin.store)
    shutil.copytree(origin.directory / "backup", origin.store)
    origin.start_process()
wait_until_ready(*origins)
time.sleep(3)
recover_history(origins)

run_command("release", STAGED_NAME, "--at", "2100-03-01T17:00:00Z")
require_condition(time.time() < lost_release_time - 1, "the postponement ended after lost_release_time")
router.process.send_signal(signal.SIGCONT)
time.sleep(lost_release_time + 3 - time.time())
fetch = run_fetch(network.binary, origins, STAGED_NAME, "output")
report_result(
    fetch.exit_code == 5, f"expected exit 5 after the postponement to 2100, got {fetch.format_outcome()}"
)
