"""Detects this fault: a fetch exits 0 after it has deleted a published file whose name starts with
`.rankcast-staging-`.

Expected: `publish` exits 2, or the output is complete. CONTROL=1 gives the file another name.
"""

import os
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files, write_tree
from trees import publish_tree

trees = TreeNetwork()
file_name = "component" if os.environ.get("CONTROL") else ".rankcast-staging-component"
version = {"data/level.pak": generate_bytes(1), f"data/{file_name}": generate_bytes(2)}
publish = publish_tree(trees.network, trees.origins, write_tree("source", version), f"{NAME_PREFIX}/1")
if publish.exit_code == 2:
    report_result(True, "publish has refused the name")
require_success(publish)
Path("starfall/data").mkdir(parents=True)
mount_tmpfs("starfall/data", 10_000_000)
for _ in range(2):
    require_success(trees.fetch_tree("1", "starfall"))
wrong_files = list_wrong_files("starfall", version)
report_result(not wrong_files, f"two fetches have exited 0; missing files: {wrong_files}")
