"""Detects this fault: two expansions with their own channels delete each other at every fetch, if their
first versions were placeholders with the same path.

Expected: both expansions are complete. CONTROL=1 gives each placeholder its own path.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
expected_files = {}


def install_version(product, version, files):
    trees.publish_tree(f"{product}/{version}", files)
    trees.set_channel(f"{product}/stable", f"{product}/{version}")
    require_success(trees.fetch_tree(f"{product}/stable", "starfall"))


for name in ("moon", "mars"):
    install_version(name, "0.1", {f"{name if IS_CONTROL else 'dlc'}/readme.txt": name.encode()})
for name in ("moon", "mars"):
    archives = {f"{name}/{index}.pak": generate_bytes(f"{name}-{index}") for index in range(3)}
    expected_files.update(archives)
    install_version(name, "1.0", archives)
lost_paths = list_wrong_files("starfall", expected_files)
report_result(not lost_paths, f"expected no missing file of an expansion after exit 0, got {lost_paths}")
