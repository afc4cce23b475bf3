"""Detects this fault: two expansions with their own channels delete each other at every fetch, if their
first versions were placeholders with the same path and one of those was fetched twice.

A launcher fetches each channel at every start. The repeated fetch confirms the second channel for the record
that the common path has merged.

Expected: both expansions are complete. CONTROL=1 fetches each placeholder once.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


trees = TreeNetwork()
for name in ("moon", "mars"):
    trees.publish_tree(f"{name}/0.1", {"dlc/readme.txt": name.encode()})
    trees.set_channel(f"{name}/stable", f"{name}/0.1")
for name in ("moon", "mars") * (1 if IS_CONTROL else 2):
    require_success(trees.fetch_tree(f"{name}/stable", "starfall"))
expected_files = {}
for name in ("moon", "mars"):
    archives = create_archives(name, range(3))
    expected_files.update(archives)
    trees.publish_tree(f"{name}/1.0", archives)
    trees.set_channel(f"{name}/stable", f"{name}/1.0")
    require_success(trees.fetch_tree(f"{name}/stable", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
