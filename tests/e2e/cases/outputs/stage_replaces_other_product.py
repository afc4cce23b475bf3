"""Detects this fault: an output has one staged version and one preload, so those of an expansion silently
erase the game's.

Expected: both products are installed by `commit`, and the preloaded game needs no new download; or the
second command is refused. CONTROL=1 leaves out the expansion.
"""

import os

from harness import report_result, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
second_version = {"game.bin": Executable(generate_bytes(2, 3_000_000))}
trees.publish_tree("game/1", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("game/2", second_version, "game/1")
trees.publish_tree("expansion/1", {"dlc/expansion.pak": generate_bytes(3)})
for option, output in (("--stage", "staged"), ("--preload", "preloaded")):
    require_success(trees.fetch_tree("game/1", output))
    require_success(trees.fetch_tree("game/2", output, [option]))
    if not os.environ.get("CONTROL"):
        print(
            f"{option} of the expansion: {trees.fetch_tree('expansion/1', output, [option]).format_outcome()}"
        )

exit_codes = [run_output_command(trees, "commit", "staged").exit_code for _ in range(2)]
is_committed = not list_wrong_files("staged", second_version)
received_bytes = require_success(trees.fetch_tree("game/2", "preloaded")).result["paths"][0]["bytes_received"]
report_result(
    is_committed and received_bytes < 1_000_000,
    (
        "expected the staged game to be installed and the preloaded one to download under 1000000 bytes; "
        f"installed: {is_committed} (commit exits {exit_codes}), downloaded: {received_bytes}"
    ),
)
