"""Detects this fault: `release` lists the whole catalog, and exits 3 if that takes longer than
`--timeout`, although every page arrives.

Expected: exit 0. CONTROL=1 has 10 channels.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import PUBLISHER_ARGUMENTS, create_network, report_result, require_success
from trees import change_name, create_tree, publish_tree

CHANNEL_COUNT = 10 if os.environ.get("CONTROL") == "1" else 300
WORKER_COUNT = 5
PREFIX = "/cilverne/other-title/" + "x" * 200


def set_channels(worker_index):
    """Each worker has its own target, because lookups of one name preempt each other."""
    target_name = f"{PREFIX}/build-{worker_index}"
    require_success(network.publish_file(network.create_source(1000), target_name, origins))
    for index in range(worker_index, CHANNEL_COUNT, WORKER_COUNT):
        require_success(
            change_name(network, origins, "channel", "set", f"{PREFIX}/branch-{index}", target_name)
        )


network = create_network()
origins = network.start_origins(2)
assets = network.rng.randbytes(3_000_000)
require_success(
    publish_tree(network, origins, create_tree("old", {"assets": assets, "game": b"1"}), "/game/1")
)
require_success(
    publish_tree(
        network,
        origins,
        create_tree("new", {"assets": assets, "game": b"2"}),
        "/game/2",
        "--base",
        "/game/1",
        "--embargo",
    )
)
with ThreadPoolExecutor(WORKER_COUNT) as pool:
    list(pool.map(set_channels, range(WORKER_COUNT)))

links = [network.add_link(origin, 100, 300) for origin in origins]
release = network.run_command(
    "release", [], ["/game/2", *PUBLISHER_ARGUMENTS, *(f"--origin={link}" for link in links)], timeout_s=3
)
report_result(
    release.exit_code == 0,
    f"expected exit 0 with {CHANNEL_COUNT} unrelated channels, got {release.format_outcome()}",
)
