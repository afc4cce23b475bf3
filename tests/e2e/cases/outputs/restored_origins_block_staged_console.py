"""Detects this fault: after a restore of all origins, a console that has staged a lost build cannot update.

The studio unpublishes version 2 and publishes another build under that name, and a console stages it. All
origins are then restored from an earlier backup, and the router loses its saved records, so the first
build is current again, with a lower number.

Expected: the fetch installs the build that all origins confirm, as on any other console.
CONTROL=1 stages nothing.
"""

import shutil
from pathlib import Path

from harness import report_result, require_condition, require_success
from operations import IS_CONTROL, stop_daemon, wait_until_ready
from origin_support import recover_history
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
restored_files = {"game": generate_bytes(2)}
trees.publish_tree("1", {"game": generate_bytes(1)})
trees.publish_tree("2", restored_files, "1")
require_success(trees.fetch_tree("1", "starfall"))
for origin in trees.origins:
    stop_daemon(origin)
    shutil.copytree(origin.store, f"{origin.label}.backup")
    origin.start_process()
wait_until_ready(*trees.origins)
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
shutil.rmtree("source-2")
trees.publish_tree("2", {"game": generate_bytes(3)}, "1")
if not IS_CONTROL:
    require_success(trees.fetch_tree("2", "starfall", ["--stage"]))

daemons = [*trees.origins, trees.router]
for daemon in daemons:
    stop_daemon(daemon)
for origin in trees.origins:
    shutil.rmtree(origin.store)
    shutil.copytree(f"{origin.label}.backup", origin.store)
for path in Path().rglob("*.heads"):
    path.unlink()
for daemon in daemons:
    daemon.start_process()
wait_until_ready(*daemons)
recover_history(trees.origins)
other_fetch = require_success(trees.fetch_tree("2", "other-console"))
require_condition(other_fetch.result["confirmed_by_origins"], "the restored record is not confirmed")
fetch = trees.fetch_tree("2", "starfall")
report_result(fetch.exit_code == 0 and not list_wrong_files("starfall", restored_files),
              f"expected exit 0 and the restored build, got {fetch.format_outcome()}")
