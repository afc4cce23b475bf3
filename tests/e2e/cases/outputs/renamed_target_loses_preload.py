"""Detects this fault: an installation erases the preload of a published version that was renamed.

While a console preloads its channel, the studio promotes the release candidate: it points the channel at
another name with the same content. It then unpublishes the candidate. The console installs a hotfix.

Expected: the preload survives, so the later update downloads almost nothing. With CONTROL=1, the channel has
the final name from the start.
"""

import os
import time

from harness import report_result, require_condition, require_success
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

ADDED_BYTES = 3_000_000

trees = TreeNetwork()
first_version = {"game": Executable(generate_bytes(1))}
trees.publish_tree("1", first_version)
trees.publish_tree("1.1", {**first_version, "hotfix": b"1"}, "1")
for label in ("2-rc", "2"):
    trees.publish_tree(label, {**first_version, "level": generate_bytes(2, ADDED_BYTES)}, "1")
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("next", "2" if os.environ.get("CONTROL") else "2-rc")
preload = trees.start_fetch("next", "starfall", ["--preload", "--rate-limit", "8Mbit/s"])
time.sleep(1.2)
trees.set_channel("next", "2")
require_condition(preload.process.poll() is None, "the preload has ended before the change of the channel")
require_success(preload.wait_for_exit())
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2-rc", trees.origins))
trees.set_channel("stable", "1.1")
require_success(trees.fetch_tree("stable", "starfall"))
trees.set_channel("stable", "2")
received_bytes = require_success(trees.fetch_tree("stable", "starfall")).result["paths"][0]["bytes_received"]
report_result(received_bytes < ADDED_BYTES // 3,
              f"after the preload of {preload.result['name']}, the update received {received_bytes} bytes")
