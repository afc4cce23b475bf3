"""Detects this fault: after a second restore of all origins within an hour, a router discards an
unpublish and a postponement that only it still has, although no command has changed those names since.

All origins are restored, two names get a release time, and a new backup is taken. One name is then
unpublished and the other postponed. All origins return to the new backup while the router is paused.
Expected: the router returns both changes to the origins, so neither name is fetchable after the first release
time. With CONTROL=1, there is only the second restore.
"""

import shutil
import signal
import time

from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from studio import format_time

RELEASE_DELAY_S = 15
EXPECTED_EXIT_CODES = {"/game/withdrawn": 4, "/game/postponed": 5}


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments))


def back_up_stores():
    for origin in origins:
        stop_daemon(origin)
        shutil.rmtree(origin.directory / "backup", ignore_errors=True)
        shutil.copytree(origin.store, origin.directory / "backup")
        origin.start_process()
        wait_until_ready(origin)


def restore_stores():
    for origin in origins:
        origin.kill_process()
        shutil.rmtree(origin.store)
        shutil.copytree(origin.directory / "backup", origin.store)
    for origin in origins:
        origin.start_process()
    wait_until_ready(*origins)


network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
for name in EXPECTED_EXIT_CODES:
    run_command("publish", network.create_source(1000), name, "--embargo")
if not IS_CONTROL:
    back_up_stores()
    restore_stores()
release_time = time.time() + RELEASE_DELAY_S
for name in EXPECTED_EXIT_CODES:
    # Two changes make the case independent of a full hour between the restores.
    run_command("release", name, "--at", format_time(release_time + 60))
    run_command("release", name, "--at", format_time(release_time))
back_up_stores()
run_command("unpublish", "/game/withdrawn")
run_command("release", "/game/postponed", "--at", "2100-03-01T17:00:00Z")
time.sleep(1)
wait_until_ready(router)
router.process.send_signal(signal.SIGSTOP)
restore_stores()
router.process.send_signal(signal.SIGCONT)
require_condition(time.time() < release_time - 2, "the restore has ended too close to the release time")
time.sleep(release_time + 2 - time.time())
exit_codes = {name: network.fetch_name(name, [router], timeout_s=3).exit_code for name in EXPECTED_EXIT_CODES}
report_result(exit_codes == EXPECTED_EXIT_CODES, f"expected {EXPECTED_EXIT_CODES}, got {exit_codes}")
