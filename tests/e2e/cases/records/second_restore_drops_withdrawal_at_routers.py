"""Detects this fault: after a second restore of all origins within an hour, a router discards an
unpublish and a postponement that only it still has, although no command has changed those names since.

All origins are restored, two names get a release time, and a new backup is taken. One name is then
unpublished and the other postponed. All origins return to the new backup and restart once more
while the router is paused.
Expected: `recover-history` imports both changes. With CONTROL=1, there is only the second restore.
"""

import shutil
import signal
import time

from harness import create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, restart_daemon, run_studio_command, stop_daemon, wait_until_ready
from origin_support import recover_history

NAMES = ("/game/withdrawn", "/game/postponed")


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


def have_changes_returned():
    publications = run_command("embargoes").result["publications"]
    release_times = {publication["name"]: publication.get("release_at") for publication in publications}
    return release_times == {"/game/postponed": "2100-03-01T17:00:00Z"}


def count_imported_changes():
    return sum(change["outcome"] == "imported" for change in recover_history(origins, "--dry-run")["changes"])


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
for name in NAMES:
    run_command("publish", network.create_source(1000), name, "--embargo")
if not IS_CONTROL:
    back_up_stores()
    restore_stores()
    recover_history(origins)
for name in NAMES:
    # Two changes make the case independent of a full hour between the restores.
    run_command("release", name, "--at", "2099-03-02T17:00:00Z")
    run_command("release", name, "--at", "2099-03-01T17:00:00Z")
back_up_stores()
run_command("unpublish", "/game/withdrawn")
run_command("release", "/game/postponed", "--at", "2100-03-01T17:00:00Z")
time.sleep(1)
wait_until_ready(router)
router.process.send_signal(signal.SIGSTOP)
restore_stores()
for origin in origins:
    restart_daemon(origin)
    wait_until_ready(origin)
router.process.send_signal(signal.SIGCONT)
require_condition(wait_until(lambda: count_imported_changes() == len(NAMES), 30),
                  "the router has not reported both changes")
recover_history(origins)
has_changes = wait_until(have_changes_returned, 30)
report_result(has_changes, f"the origins have the unpublish and the postponement: {has_changes}")
