"""Detects this fault: after two restores of all origins within an hour, routers that still have the lost
changes from between them hide or override a release.

Expected: a parent router, an edge router behind it and an origin serve each released name. The names have
lost one postponement, three postponements, and a postponement and an unpublish. With CONTROL=1, there is only
the second restore.
"""

import signal
import time

from harness import create_network, hash_file, report_result, require_success, wait_until
from operations import IS_CONTROL, run_studio_command, wait_until_ready
from origin_support import back_up_stores, restore_stores

POSTPONEMENT_COUNTS = {"/game/equal": 1, "/game/later": 3, "/game/withdrawn": 1}


def run_command(*arguments):
    require_success(run_studio_command(network.binary, origins, *arguments))


def list_missing_names(daemon):
    return [name for name in POSTPONEMENT_COUNTS
            if network.fetch_name(name, [daemon], timeout_s=3).sha256 != hash_file(source)]


network = create_network()
origins = network.start_origins(3)
wait_until_ready(*origins)
source = network.create_source(1000)
for name in POSTPONEMENT_COUNTS:
    run_command("publish", source, name, "--embargo")
back_up_stores(origins)
if not IS_CONTROL:
    restore_stores(origins)
parent = network.start_router("parent", origins)
edge = network.start_router("edge", [parent])
wait_until_ready(parent, edge)
for name, postponement_count in POSTPONEMENT_COUNTS.items():
    for day in range(postponement_count):
        run_command("release", name, "--at", f"2100-03-0{day + 1}T17:00:00Z")
run_command("unpublish", "/game/withdrawn")
time.sleep(0.5)
for router in (parent, edge):
    router.process.send_signal(signal.SIGSTOP)
restore_stores(origins)
for name in POSTPONEMENT_COUNTS:
    run_command("release", name)
for router in (parent, edge):
    router.process.send_signal(signal.SIGCONT)
wait_until(lambda: not list_missing_names(edge), 30)
missing_names = [list_missing_names(daemon) for daemon in (edge, parent, origins[0])]
report_result(not any(missing_names), f"names that the edge, the parent and an origin lack: {missing_names}")
