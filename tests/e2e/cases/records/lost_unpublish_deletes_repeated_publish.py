"""Detects this fault: after a restore of all origins, a router returns a lost tombstone, which deletes an
acknowledged publish.

Expected: the origins keep the content, and `info` exits 0. With CONTROL=1, the router is not paused.
"""

import shutil
import signal
import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, run_studio_command, stop_daemon, wait_until_ready
from origin_support import list_data_files, recover_history

STAGED_NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    return require_success(run_studio_command(network.binary, origins, *arguments))


network = create_network()
origins = network.start_origins(3)
router = network.start_router("parent", origins)
wait_until_ready(*origins, router)
source = network.create_source(100_000)
run_command("publish", source, STAGED_NAME, "--embargo")
for origin in origins:
    stop_daemon(origin)
    shutil.copytree(origin.store, origin.directory / "backup")
    origin.start_process()
    wait_until_ready(origin)

run_command("release", STAGED_NAME)
run_command("unpublish", STAGED_NAME)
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

run_command("publish", source, STAGED_NAME, "--embargo")
router.process.send_signal(signal.SIGCONT)
time.sleep(5)
info = run_rankcast(network.binary, "info", STAGED_NAME, "--via", origins[0])
copy_count = sum(bool(list_data_files(origin)) for origin in origins)
report_result(
    info.exit_code == 0 and copy_count >= 2,
    f"expected exit 0 and 3 copies, got {copy_count} copies and {info.format_outcome()}",
)
