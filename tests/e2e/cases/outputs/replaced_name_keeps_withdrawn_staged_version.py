"""Detects this fault: `commit` installs a withdrawn build, although a fetch has seen its name published
with other content.

Expected: `commit` does not install the withdrawn build. CONTROL=1 also preloads before the second
publish.
"""

import os

from harness import report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
withdrawn_version = {"game.bin": Executable(generate_bytes(2))}
trees.publish_tree("1", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("2", withdrawn_version, "1")
require_success(trees.fetch_tree("1", "starfall"))
staging = require_success(trees.fetch_tree("2", "starfall", ["--stage"]))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/2", trees.origins))
if os.environ.get("CONTROL"):
    require_condition(trees.fetch_tree("2", "starfall", ["--preload"]).exit_code == 4, "expected exit 4")
trees.publish_tree("2", {"game.bin": Executable(generate_bytes(3))}, "1")
preload = require_success(trees.fetch_tree("2", "starfall", ["--preload"]))
require_condition(preload.result["content_id"] != staging.result["content_id"], "the preload is outdated")

commit = run_output_command(trees, "commit", "starfall")
is_installed = not list_wrong_files("starfall", withdrawn_version)
report_result(
    not is_installed,
    f"commit gave {commit.format_outcome()}; the withdrawn build is installed: {is_installed}",
)
