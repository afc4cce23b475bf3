"""Detects this fault: the removal of a channel erases the preload of a version that is still published.

A console has preloaded the embargoed version 2 by the channel `next`, and waits for the release. The studio
unpublishes only that channel, and releases version 2 on the channel `stable`.

Expected: the installation reads the preload, and downloads less than a quarter of the update. CONTROL=1
preloads without --wait, and repeats that command after the removal of the channel.
"""

import os
import time

from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

UPDATE_BYTES = 5_000_000

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", {**first_version, "levels.pak": generate_bytes(2, UPDATE_BYTES)}, "1", ["--embargo"])
trees.set_channel("stable", "1")
trees.set_channel("next", "2")
require_success(trees.fetch_tree("stable", "starfall"))
require_success(trees.fetch_tree("next", "starfall", ["--preload"]))
if not os.environ.get("CONTROL"):
    preload = trees.start_fetch("next", "starfall", ["--preload", "--wait"])
    time.sleep(2)
    require_condition(preload.process.poll() is None, "the preload does not wait")
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/next", trees.origins))
if os.environ.get("CONTROL"):
    preload = trees.start_fetch("next", "starfall", ["--preload"])
preload.wait_for_exit(8)

trees.run_publisher_command("release", [f"{NAME_PREFIX}/2"])
trees.set_channel("stable", "2")
installation = require_success(trees.fetch_tree("stable", "starfall"))
received_bytes = installation.result["paths"][0]["bytes_received"]
report_result(received_bytes < UPDATE_BYTES / 4,
              f"the preload exited {preload.exit_code}, and the installation downloaded "
              f"{received_bytes} bytes for an update of {UPDATE_BYTES}")
