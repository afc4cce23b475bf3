"""Detects this fault: dlc-2 deletes dlc-1, its `--base`, although their only common path is an uninstaller
with 0.1% of their bytes.

Expected: both expansions keep their files. With CONTROL=1, the two uninstallers are equal.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


trees = TreeNetwork()
expected_files = {**make_archives("moon"), **make_archives("mars")}
trees.publish_tree("dlc-1", {"uninstall.exe": generate_bytes(1, 500), **make_archives("moon")})
uninstaller = generate_bytes(1 if IS_CONTROL else 2, 500)
trees.publish_tree("dlc-2", {"uninstall.exe": uninstaller, **make_archives("mars")}, "dlc-1")
for label in ("dlc-1", "dlc-2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
