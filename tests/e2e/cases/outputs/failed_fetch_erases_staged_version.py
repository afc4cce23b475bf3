"""Detects this fault: a fetch that is refused before its download, and installs nothing, erases the
staged version of the output.

Expected: `commit` installs version 2. CONTROL=1 leaves out the refused fetch.
"""

import os
from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success
from outputs import run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
second_version = {"game.bin": Executable(generate_bytes(2, 3_000_000))}
trees.publish_tree("game/1", {"game.bin": Executable(generate_bytes(1))})
trees.publish_tree("game/2", second_version, "game/1")
trees.publish_tree("expansion/1", {"dlc/expansion.pak": generate_bytes(3, 12_000_000)})
Path("disk").mkdir()
mount_tmpfs("disk", 10_000_000)
output = Path("disk/starfall")
require_success(trees.fetch_tree("game/1", output))
require_success(trees.fetch_tree("game/2", output, ["--stage"]))
if not os.environ.get("CONTROL"):
    fetch = trees.fetch_tree("expansion/1", output)
    require_condition(
        fetch.exit_code == 6, f"expected exit 6 for the expansion, got {fetch.format_outcome()}"
    )

commit = run_output_command(trees, "commit", output)
stored_bytes = sum(path.stat().st_size for path in Path("disk").rglob("*") if path.is_file())
report_result(
    commit.exit_code == 0 and not list_wrong_files(output, second_version),
    f"expected commit to install version 2, got {commit.format_outcome()}; {stored_bytes} bytes on the disk",
)
