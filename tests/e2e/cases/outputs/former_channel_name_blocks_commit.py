"""Detects this fault: `commit` exits 4 right after a successful `--stage` of a name that was once a channel.

A console installs by a channel. The studio unpublishes the channel, and publishes a version under its name.

Expected: `commit` installs the staged version. With CONTROL=1, the version gets a name that was no channel.
"""

from harness import report_result, require_success
from outputs import run_output_command
from studio import IS_CONTROL
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1))})
trees.set_channel("demo", "1.0")
require_success(trees.fetch_tree("demo", "game"))
require_success(trees.network.unpublish_name(f"{NAME_PREFIX}/demo", trees.origins))
label, entries = "final-demo" if IS_CONTROL else "demo", {"game": Executable(generate_bytes(2))}
trees.publish_tree(label, entries, "1.0")
require_success(trees.fetch_tree(label, "game", ["--stage"]))
commit = run_output_command(trees, "commit", "game")
report_result(commit.exit_code == 0 and not list_wrong_files("game", entries),
              f"expected exit 0, got {commit.format_outcome()}")
