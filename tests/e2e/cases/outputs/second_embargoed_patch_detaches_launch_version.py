"""Detects this fault: an update from 1.0 to 1.2 keeps all old files, if 1.0, 1.1 and 1.2 were under embargo
together, each with its predecessor as `--base`.

Expected: the output has only the files of 1.2. CONTROL=1 also fetches 1.1.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
expected_files = make_game(3, "new")
trees.publish_tree("1.0", make_game(1, "old"), None, ["--embargo"])
trees.publish_tree("1.1", make_game(2, "old"), "1.0", ["--embargo"])
trees.publish_tree("1.2", expected_files, "1.1", ["--embargo"])
for label in ("1.0", "1.1", "1.2"):
    trees.run_publisher_command("release", [f"{NAME_PREFIX}/{label}"])
    if IS_CONTROL or label != "1.1":
        require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
