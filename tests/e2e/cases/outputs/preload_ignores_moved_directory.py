"""Detects this fault: a preload is refused for lack of space on the first disk, although the changed file
is on a second disk.

Expected: the preload exits 0, as the installation does. CONTROL=1 gives the first disk 100 MB.
"""

import os
import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
archive, program = generate_bytes(1, 20_000_000), Executable(generate_bytes(2))
trees.publish_tree("1", {"game.bin": program, "data/world.pak": archive})
trees.publish_tree("2", {"game.bin": program, "data/world.pak": archive + b"patch"}, "1")
for directory, size_bytes in (
    ("internal", 100_000_000 if os.environ.get("CONTROL") else 25_000_000),
    ("external", 100_000_000),
):
    Path(directory).mkdir()
    mount_tmpfs(directory, size_bytes)
output = Path("internal/starfall")
require_success(trees.fetch_tree("1", output))
shutil.move(output / "data", "external/data")
(output / "data").symlink_to(Path("external/data").absolute())
Path("internal/other-game").write_bytes(bytes(15_000_000))

preload = trees.fetch_tree("2", output, ["--preload"])
require_success(trees.fetch_tree("2", output))
report_result(
    preload.exit_code == 0,
    f"expected exit 0 of the preload of an update that fits, got {preload.format_outcome()}",
)
