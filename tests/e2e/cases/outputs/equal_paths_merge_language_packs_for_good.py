"""Detects this fault: two language packs with their own channels delete each other at every fetch, if their
first versions had the same 4 paths. Their current versions have no common path.

Expected: both packs are complete. With CONTROL=1, the first versions have 3 paths.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


trees = TreeNetwork()
for language in ("de", "fr"):
    trees.publish_tree(f"{language}/1.0", create_archives("voice", range(3 if IS_CONTROL else 4), language))
    trees.set_channel(f"{language}/stable", f"{language}/1.0")
    require_success(trees.fetch_tree(f"{language}/stable", "starfall"))
expected_files = {}
for language in ("de", "fr"):
    archives = create_archives(f"voice-{language}", range(4))
    expected_files.update(archives)
    trees.publish_tree(f"{language}/2.0", archives)
    trees.set_channel(f"{language}/stable", f"{language}/2.0")
for language in ("de", "fr") * 2:
    require_success(trees.fetch_tree(f"{language}/stable", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
