"""Detects this fault: dlc-2 deletes the archives of dlc-1 if both only add archives to a template dlc-0,
their `--base`, whose 8 small files are most of their paths but under 1% of their bytes.

Expected: both expansions keep their files. CONTROL=1 publishes them without `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def make_archives(directory, count=5, size_bytes=100_000):
    paths = [f"{directory}/{index}.pak" for index in range(count)]
    return {path: generate_bytes(path, size_bytes) for path in paths}


trees = TreeNetwork()
template = make_archives("icons", 8, 200)
expected_files = {**template, **make_archives("moon"), **make_archives("mars")}
trees.publish_tree("dlc-0", template)
for label, directory in (("dlc-1", "moon"), ("dlc-2", "mars")):
    trees.publish_tree(label, {**template, **make_archives(directory)}, None if IS_CONTROL else "dlc-0")
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
