"""Detects this fault: on ext4, the space check of a resumed update counts allocated staged files as missing.

Trigger: an update keeps the first MiB of 8 files of 3 MiB. It copies that part at once, which allocates each
whole file, and is then interrupted. The volume has room for the update, but not for its download twice.

Expected: the same command completes the update. CONTROL=1 omits the interrupted fetch.
"""

from harness import RANKCAST_EXIT_UNAVAILABLE, report_result, require_condition, require_success
from outputs import Volume
from studio import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

OUTPUT = "disk/game"

trees = TreeNetwork()
old_files = {f"{index}.pak": generate_bytes(index, 1 << 20) for index in range(8)}
new_files = {path: data + generate_bytes(path, 2 << 20) for path, data in old_files.items()}
trees.publish_tree("1.0", old_files)
trees.publish_tree("1.1", new_files)
volume = Volume("ext4", "disk", 64 << 20)
require_success(trees.fetch_tree("1.0", OUTPUT))
volume.fill_volume(26 << 20)
if not IS_CONTROL:
    fetch = trees.fetch_tree("1.1", OUTPUT, ["--window-limit", "1MiB"], [f"{trees.router},budget=4MB"],
                             timeout_s=2)
    require_condition(fetch.exit_code == RANKCAST_EXIT_UNAVAILABLE, f"version 1.1: {fetch.format_outcome()}")
fetch = trees.fetch_tree("1.1", OUTPUT, timeout_s=60)
wrong_paths = list_wrong_files(OUTPUT, new_files)
report_result(fetch.exit_code == 0 and not wrong_paths,
              f"expected exit 0 and no wrong file, got {fetch.format_outcome()} and {wrong_paths}")
