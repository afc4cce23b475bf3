"""Detects this fault: two origins never copy a name, because each asks only the other, which has just a
part of the content.

Expected: the replication backlog of every origin reaches 0. With CONTROL=1, version 2 is published
without --base, so no part of version 1 remains.
"""

import time
from pathlib import Path

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_condition
from harness import require_success, wait_until
from origin_support import IS_CONTROL, wait_until_current


def publish_directory(directory, name, arguments=()):
    require_success(
        network.run_command(
            "publish", origins[:2], [directory, name, "--quiet", *arguments, *PUBLISHER_ARGUMENTS]
        )
    )


def list_backlogs():
    return [origin.get_status()["store"]["replication_backlog"] for origin in origins]


def wait_for_replication(timeout_s):
    time.sleep(1)  # The origins that have not voted learn the record.
    return wait_until(lambda: not any(list_backlogs()), timeout_s)


network = create_network()
origins = network.add_origins(4)
for site in (origins[:2], origins[2:]):
    for origin in site:
        origin.settings["peer"] = [peer.address for peer in site]
        origin.start_process()
first_router = network.start_router("router0", origins[:2])
network.start_router("router1", [*origins[2:], first_router])
require_condition(wait_until_current(origins), "the origins did not reach the voting state 'current'")
common_bytes = network.rng.randbytes(4_000_000)
for directory in map(Path, ("build1", "build2")):
    directory.mkdir()
    (directory / "common").write_bytes(common_bytes)
    (directory / f"only-{directory}").write_bytes(network.rng.randbytes(4_000_000))

publish_directory("build1", "/game/1")
publish_directory("build2", "/game/2", [] if IS_CONTROL else ["--base", "/game/1"])
require_condition(wait_for_replication(20), "the first two versions were not replicated")
require_success(network.unpublish_name("/game/1", origins[:2]))
time.sleep(1)
publish_directory("build1", "/game/1")
is_replicated = wait_for_replication(70)
report_result(is_replicated, f"expected the backlogs [0, 0, 0, 0] within 70 s, got {list_backlogs()}")
