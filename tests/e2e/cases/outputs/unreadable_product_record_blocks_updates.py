"""Detects this fault: one unreadable block in OUTPUT.rankcast/products fails every update and repair with
exit 6, also after `discard`.

Expected: the update exits 0, as it does if the record is corrupt or missing. CONTROL=1 uses ext4, which
returns the flipped bit. It needs btrfs-progs.
"""

import os
from pathlib import Path

from harness import report_result, require_success
from outputs import Volume, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
scripts = {f"scripts/{index}.lua": generate_bytes(index, 1000) for index in range(400)}
second_version = {**scripts, "game.bin": Executable(generate_bytes(2))}
trees.publish_tree("1", {**scripts, "game.bin": Executable(generate_bytes(1))})
trees.publish_tree("2", second_version, "1")
volume = Volume("ext4" if os.environ.get("CONTROL") else "btrfs", "disk", 128 << 20)
output = volume.directory / "starfall"
require_success(trees.fetch_tree("1", output))
volume.corrupt_file(Path(f"{output}.rankcast/products"), 0)

commands = [
    trees.fetch_tree("2", output),
    run_output_command(trees, "discard", output),
    trees.fetch_tree("2", output),
]
wrong_files = list_wrong_files(output, second_version)
volume.unmount_image()
report_result(
    not wrong_files,
    (
        "expected version 2 after fetch, discard and fetch, got the exit codes "
        f"{[command.exit_code for command in commands]}; last: {commands[-1].format_outcome()}"
    ),
)
