"""Detects this fault: after a fetch has failed for space, another product's fetch erases a partial download.

Trigger: the update to 1.1 is interrupted, and the one to 1.2 exits 6 on a full disk. The player frees space
and installs an expansion.

Expected: the next fetch of 1.2 resumes the partial download. CONTROL=1 omits the fetch on the full disk.
"""

from pathlib import Path

from harness import RANKCAST_EXIT_UNAVAILABLE, mount_tmpfs, report_result, require_condition, require_success
from studio import IS_CONTROL, count_received_bytes
from tree_network import Executable, TreeNetwork, generate_bytes

OUTPUT = "disk/game"

trees = TreeNetwork()
archive = generate_bytes(4, 12_000_000)
trees.publish_tree("1.0", {"game": Executable(generate_bytes(1)), "a.pak": generate_bytes(2)})
trees.publish_tree("1.1", {"game": Executable(generate_bytes(3)), "a.pak": archive}, "1.0")
last_files = {"game": Executable(generate_bytes(5)), "a.pak": archive, "b.pak": generate_bytes(6, 8_000_000)}
trees.publish_tree("1.2", last_files, "1.1")
trees.publish_tree("moon", {"moon/moon.pak": generate_bytes(7)})
Path("disk").mkdir()
mount_tmpfs("disk", 30 << 20)
require_success(trees.fetch_tree("1.0", OUTPUT))
fetch = trees.fetch_tree("1.1", OUTPUT, ["--window-limit", "1MiB"], [f"{trees.router},budget=10MB"],
                         timeout_s=1)
require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"version 1.1: {fetch.format_outcome()}")
if not IS_CONTROL:
    Path("disk/filler").write_bytes(bytes(14 << 20))
    fetch = trees.fetch_tree("1.2", OUTPUT)
    require_condition(fetch.exit_code == 6, f"version 1.2: {fetch.format_outcome()}")
    Path("disk/filler").unlink()
require_success(trees.fetch_tree("moon", OUTPUT))
received_bytes = count_received_bytes(require_success(trees.fetch_tree("1.2", OUTPUT)))
report_result(received_bytes < 16_000_000, f"expected under 16000000 received bytes, got {received_bytes}")
