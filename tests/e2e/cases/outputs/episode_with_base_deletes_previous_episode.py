"""Detects this fault: episode-2 with `--base episode-1` deletes the program and the archives of episode-1, if
each has its own program and their common engine files are most of the paths but 3% of the bytes.

Expected: both episodes keep their files. CONTROL=1 publishes episode-2 without `--base`.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def make_archives(directory, count=5, size_bytes=100_000):
    paths = [f"{directory}/{index}.pak" for index in range(count)]
    return {path: generate_bytes(path, size_bytes) for path in paths}


trees = TreeNetwork()
engine = make_archives("engine", 10, 2_000)
first = {**engine, "episode1.exe": generate_bytes(1), **make_archives("episode1")}
second = {**engine, "episode2.exe": generate_bytes(2), **make_archives("episode2")}
expected_files = {**first, **second}
trees.publish_tree("episode-1", first)
trees.publish_tree("episode-2", second, None if IS_CONTROL else "episode-1")
for label in ("episode-1", "episode-2"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
