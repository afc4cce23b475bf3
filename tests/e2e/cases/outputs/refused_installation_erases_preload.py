"""Detects this fault: an installation that does not fit, even without the preload, erases that preload
before it exits 6.

Expected: after the player has freed space, the installation uses the preload. CONTROL=1 frees the space
before the first attempt.
"""

import os
from pathlib import Path

from harness import mount_tmpfs, report_result, require_condition, require_success
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
first_content = generate_bytes(1, 30_000_000)
trees.publish_tree("1", {"game.bin": Executable(first_content), "old.pak": generate_bytes(2)})
trees.publish_tree(
    "2",
    {"game.bin": Executable(generate_bytes(3, 2_000_000) + first_content[2_000_000:])},
    "1",
    ["--embargo"],
)
Path("disk").mkdir()
mount_tmpfs("disk", 70_000_000)
output = Path("disk/starfall")
require_success(trees.fetch_tree("1", output))
preload = require_success(trees.fetch_tree("2", output, ["--preload"]))
require_condition(preload.result["size_bytes"] < 5_000_000, "the preload is not a delta")
trees.run_publisher_command("release", [f"{NAME_PREFIX}/2"])
if not os.environ.get("CONTROL"):
    Path("disk/filler").write_bytes(bytes(28_000_000))
    fetch = trees.fetch_tree("2", output)
    require_condition(fetch.exit_code == 6, f"expected exit 6 on the full disk, got {fetch.format_outcome()}")
    Path("disk/filler").unlink()

received_bytes = require_success(trees.fetch_tree("2", output)).result["paths"][0]["bytes_received"]
report_result(
    received_bytes < 500_000,
    f"the installation has received {received_bytes} bytes after a preload of {preload.result['size_bytes']}",
)
