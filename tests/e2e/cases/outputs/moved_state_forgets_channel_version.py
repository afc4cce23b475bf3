"""Detects this fault: when the state directory moves into the output, the saved channel records are
forgotten, and the console goes back.

Expected: the output keeps version 2. CONTROL=1 changes neither the output nor its parent.
"""

import os
from pathlib import Path

from harness import report_result, require_success, run_tool
from outputs import USER_ID, USER_PREFIX
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
links = [trees.network.add_link(origin, 100, 2) for origin in trees.origins]
trees.allow_unprivileged_users()
outdated_paths = [f"{trees.network.start_router('outdated', links)},pinned"]
for label in ("1", "2"):
    trees.publish_tree(label, {"game.bin": Executable(generate_bytes(int(label))), "version": label.encode()})
trees.set_channel("stable", "1")
require_success(trees.fetch_tree("stable", "other-console", paths=outdated_paths))
for link in links:
    link.kill_process()
trees.set_channel("stable", "2")

changes = {
    "mount-point": lambda output: run_tool(f"mount --no-mtab --bind {output} {output}"),
    "read-only-parent": lambda output: output.parent.chmod(0o555),
}
versions = {}
for change_name, apply_change in changes.items():
    output = Path(change_name, "starfall")
    output.parent.mkdir()
    os.chown(output.parent, USER_ID, USER_ID)
    require_success(trees.fetch_tree("stable", output, prefix=USER_PREFIX))
    if not os.environ.get("CONTROL"):
        apply_change(output)
    fetch = trees.fetch_tree("stable", output, paths=outdated_paths, prefix=USER_PREFIX, timeout_s=12)
    versions[change_name] = (output / "version").read_text()
    print(f"{change_name}: {fetch.format_outcome()}")
report_result(set(versions.values()) == {"2"}, f"expected version 2 in each output, got {versions}")
