"""Detects this fault: a repeated preload erases the current build if the nearer of two routers is stale.

The studio unpublishes the embargoed 2.0 and publishes a fixed build under the same name, while one router is
cut off from the origins. The console preloads the fixed build, and later repeats that command through both
routers. The stale router answers first, and has the withdrawn build in its cache.

Expected: the repeated preload finds all bytes on the disk. CONTROL=1 cuts off no router.
"""

import os
import shutil
import time

from harness import report_result, require_success
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
uplink = trees.network.add_link(trees.origins[0], 100, 2)
paths = [trees.network.start_router("near", [uplink]), trees.network.add_link(trees.router, 100, 80)]
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1))})
trees.publish_tree("2.0", {"game": Executable(generate_bytes(2, 3_000_000))}, "1.0", ["--embargo"])
require_success(trees.fetch_tree("1.0", "starfall"))
require_success(trees.fetch_tree("2.0", "other-console", ["--preload"], paths=paths[:1]))
if not os.environ.get("CONTROL"):
    uplink.kill_process()
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2.0", trees.origins))
shutil.rmtree("source-2.0")
trees.publish_tree("2.0", {"game": Executable(generate_bytes(3, 3_000_000))}, "1.0", ["--embargo"])
time.sleep(5)
require_success(trees.fetch_tree("2.0", "starfall", ["--preload"]))
result = require_success(trees.fetch_tree("2.0", "starfall", ["--preload"], paths=paths)).result
report_result(result["resumed_bytes"] == result["size_bytes"],
              f"expected resumed_bytes {result['size_bytes']}, got {result['resumed_bytes']}")
