"""Detects this fault: a preload over a chain of deltas never resumes after an outage of the origins.

The console has version 1, without a file that the player has deleted, and preloads version 3. It needs both a
delta and ordinary frames of version 2. The origins are down for 11 s during the download, and --timeout is
20 s. The preload gives up the delta, and cancels the requests for the frames with it.

Expected: exit 0. CONTROL=1 runs an installation instead of the preload, with the same outage.
"""

import os
import time

from harness import report_result, require_condition, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

OUTAGE_S = 11


def edit_content(content, seed):
    """Changes 2,000 of every 10,000 bytes, so that no chunk matches and a delta is small."""
    edited = bytearray(content)
    for offset in range(0, len(edited), 10_000):
        edited[offset:offset + 2000] = generate_bytes(seed + offset, 2000)
    return bytes(edited)


trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1)), "levels.pak": generate_bytes(2, 20_000_000),
                 "intro.mp4": generate_bytes(3, 8_000_000)}
second_version = {**first_version, "levels.pak": edit_content(first_version["levels.pak"], 4),
                  "intro.mp4": edit_content(first_version["intro.mp4"], 5)}
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
trees.publish_tree("3", {**second_version, "game": Executable(generate_bytes(6))}, "2")
require_success(trees.fetch_tree("1", "starfall"))
os.remove("starfall/intro.mp4")

# The uplink is slow, so the router has only a part of the download at the outage.
router = trees.network.add_router("slow", [])
for origin in trees.origins:
    trees.network.connect_daemons(router, origin, 10, 10)
router.start_process()
fetch = trees.start_fetch("3", "starfall", [] if os.environ.get("CONTROL") else ["--preload"],
                          paths=[f"{router},pinned"], timeout_s=20)
time.sleep(2)
require_condition(fetch.process.poll() is None, "the fetch has ended before the outage")
for origin in trees.origins:
    origin.kill_process(15)
time.sleep(OUTAGE_S)
for origin in trees.origins:
    origin.start_process()
fetch.wait_for_exit(60)
report_result(fetch.exit_code == 0,
              f"expected exit 0 after an outage of {OUTAGE_S} s, got {fetch.format_outcome()}")
