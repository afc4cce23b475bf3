"""Detects this fault: an upgrade from 968c958, one node at a time in the order of the changelog, loses an
acknowledged change.

The released program has stored a channel with its history, a name under embargo and a scheduled switch, and
keeps publishing during the upgrade.

Expected: afterwards the switch happens, the history is whole, and each origin alone serves every name.
RANKCAST_968C958 names the rankcast program of that release.
"""

import itertools
import threading

from harness import create_network, hash_file, report_result, require_condition, require_success, wait_until
from operations import get_release_binary, restart_daemon, run_studio_command, stop_daemon, wait_until_ready
from origin_support import start_mesh

CHANNEL = "/game/stable"


def run_command(binary, *arguments):
    return require_success(run_studio_command(binary, origins, *arguments, timeout_s=20))


def publish_name(name, *arguments):
    source = network.create_source(100_000)
    if run_studio_command(release_binary, origins, "publish", source, name, *arguments).exit_code == 0:
        expected_hashes[name] = hash_file(source)


def publish_names():
    for index in itertools.takewhile(lambda _: not stop_event.wait(0.1), itertools.count()):
        publish_name(f"/assets/{index}")


network = create_network()
release_binary = get_release_binary("RANKCAST_968C958")
origins = network.add_origins(3)
router = network.add_router("edge", origins)
for daemon in (*origins, router):
    daemon.binary = release_binary
start_mesh(origins)
router.start_process()
expected_hashes, stop_event = {}, threading.Event()
publish_name("/game/1")
publish_name("/game/2", "--embargo")
run_command(release_binary, "channel", "set", CHANNEL, "/game/1")
run_command(release_binary, "channel", "set", CHANNEL, "/game/2", "--at-release")
publisher = threading.Thread(target=publish_names, daemon=True)
publisher.start()
for daemon in (*origins, router):
    restart_daemon(daemon, network.binary)
    wait_until_ready(*origins, router, timeout_s=30)
    name_count = len(expected_hashes)
    require_condition(wait_until(lambda: len(expected_hashes) > name_count + 1, 30), "no publish succeeds")
stop_event.set()
publisher.join()

run_command(network.binary, "release", "/game/2")
expected_hashes[CHANNEL] = expected_hashes["/game/2"]
wait_until(lambda: network.fetch_name(CHANNEL, [router]).sha256 == expected_hashes[CHANNEL], 10)
changes = run_command(network.binary, "channel", "history", CHANNEL).result["changes"]
history = [(change["channel_version"], change["name"]) for change in changes]
wait_until_ready(*origins, timeout_s=30)
for origin in origins:
    stop_daemon(origin)
wrong_names = []
for origin in origins:
    origin.start_process()
    wrong_names += [name for name, sha256 in expected_hashes.items()
                    if network.fetch_name(name, [origin]).sha256 != sha256]
    stop_daemon(origin)
report_result(
    not wrong_names and history == [(1, "/game/1"), (2, "/game/1"), (3, "/game/2")],
    f"of {len(expected_hashes)} names, {wrong_names} are lost; the history is {history}",
)
