"""Detects this fault: a router that was paused during a restore of all origins relays the log of a run from
before it, and a lost publication in that log replaces an acknowledged release.

Trigger: one origin is down when the router resumes, so nothing ends the router's route to its earlier run.

Expected: the origins and the router serve the released content. With CONTROL=1, all origins are up.
"""

import signal
import time

from harness import NAME, create_network, hash_file, report_result, require_success, wait_until
from operations import IS_CONTROL, run_studio_command, stop_daemon, wait_until_ready
from origin_support import back_up_stores, restore_stores


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments))


def serves_release(daemon):
    return network.fetch_name(NAME, [daemon]).sha256 == hash_file(source)


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
source = network.create_source(1000)
run_command("publish", source, NAME, "--embargo")
back_up_stores(origins)
router = network.start_router("edge", origins)
wait_until_ready(router)
run_command("unpublish", NAME)
run_command("publish", network.create_source(1001), NAME, "--embargo")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
run_command("release", NAME)
if not IS_CONTROL:
    stop_daemon(origins[2])
    time.sleep(1)
router.process.send_signal(signal.SIGCONT)
time.sleep(4)
is_served_by_origin = serves_release(origins[0])
is_served_by_router = wait_until(lambda: serves_release(router), 20)
report_result(is_served_by_origin and is_served_by_router,
              f"an origin serves the release: {is_served_by_origin}; the router: {is_served_by_router}")
