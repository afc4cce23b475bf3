"""Detects this fault: a rollback by name from 1.1 to its `--base` 1.0 keeps the files that 1.1 has added and
displaces its changed files, if 1.1 adds a tool and changes most bytes, and 1.0 was never installed.

Expected: the output has only the files of 1.0, and nothing is displaced. CONTROL=1 installs 1.0 first.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_version(label):
    archives = {f"data/{index}.pak": generate_bytes(f"{label}-{index}") for index in range(8)}
    return {"game": Executable(generate_bytes(label)), **archives}


trees = TreeNetwork()
trees.publish_tree("1.0", create_version("1.0"))
trees.publish_tree("1.1", {**create_version("1.1"), "plugins/overlay.so": Executable(b"overlay")}, "1.0")
for label in ("1.0", "1.1", "1.0")[0 if IS_CONTROL else 1:]:
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version("1.0")))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no file of 1.1 and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
