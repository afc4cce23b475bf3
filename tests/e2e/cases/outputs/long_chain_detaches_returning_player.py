"""Detects this fault: an update by name over 35 versions keeps all old files, although each version has its
predecessor as `--base` and the last one has recorded those files as dropped.

Expected: the output has only the files of 1.36. CONTROL=1 installs 1.10 instead of 1.1.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(36, "new")
for number in range(1, 37):
    trees.publish_tree(f"1.{number}", make_game(number, "old") if number < 36 else expected_files,
                       f"1.{number - 1}" if number > 1 else None)
for label in ("1.10" if IS_CONTROL else "1.1", "1.36"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
