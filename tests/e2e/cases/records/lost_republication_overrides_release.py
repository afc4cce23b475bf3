"""Detects this fault: after all origins are restored, a router that still has a lost unpublish and a lost
later publication of a name overrides the release of the restored one.

Expected: once the router is back, it and the origins serve the released content. With CONTROL=1, the lost
changes are two postponements.
"""

import signal
import time

from harness import create_network, hash_file, report_result, require_success, wait_until
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from origin_support import back_up_stores, restore_stores

NAME = "/cilverne/starfall/2.0"


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments))


def serves_release(daemon):
    return network.fetch_name(NAME, [daemon], timeout_s=3).sha256 == hash_file(source)


network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
source = network.create_source(100_000)
run_command("publish", source, NAME, "--embargo")
back_up_stores(origins)
if IS_CONTROL:
    run_command("release", NAME, "--at", "2100-03-01T17:00:00Z")
    run_command("release", NAME, "--at", "2100-03-08T17:00:00Z")
else:
    run_command("unpublish", NAME)
    run_command("publish", network.create_source(100_000), NAME, "--embargo")
time.sleep(1)
router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
run_command("release", NAME)
router.process.send_signal(signal.SIGCONT)
is_served_by_router = wait_until(lambda: serves_release(router), 20)
time.sleep(2)
is_served_by_origin = serves_release(origins[0])
report_result(
    is_served_by_router and is_served_by_origin,
    f"the router serves the release: {is_served_by_router}; an origin serves it: {is_served_by_origin}",
)
