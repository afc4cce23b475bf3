"""Detects this fault: two language packs delete each other for good, if the first German version had the
paths of the English one and that as `--base`.

Each has its own channel. The next versions of both move to separate directories.

Expected: both packs keep their files. With CONTROL=1, de/1 has no `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


trees = TreeNetwork()
expected_files = {**make_archives("en"), **make_archives("de")}
trees.publish_tree("en/1", make_archives("voice"))
trees.publish_tree("de/1", {path: generate_bytes(f"de{path}") for path in make_archives("voice")},
                   None if IS_CONTROL else "en/1")
for language in ("en", "de"):
    trees.publish_tree(f"{language}/2", make_archives(language), f"{language}/1")
for number in (1, 2, 2):
    for language in ("en", "de"):
        trees.set_channel(f"{language}/stable", f"{language}/{number}")
        require_success(trees.fetch_tree(f"{language}/stable", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
