"""Detects this fault: a rollback by name to the direct base keeps the newer files, if release 968c958 has
installed the version and the directory has a second product.

1.1 renames the archives, and leaves the engine's program unchanged.

Expected: the output has only the files of 1.0 and the expansion. CONTROL=1 omits the expansion's fetch. The
script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def make_archives(directory, count=5):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}{index}") for index in range(count)}


def make_game(seed, directory):
    return {"game": Executable(generate_bytes(seed)), "license": b"text", **make_archives(directory)}


trees = TreeNetwork()
game, expansion = make_game(1, "old"), make_archives("moon")
expected_files = {**game, **expansion}
trees.publish_tree("1.0", game)
trees.publish_tree("1.1", make_game(1, "new"), "1.0")
trees.publish_tree("moon/1", expansion)
new_binary, trees.network.binary = trees.network.binary, get_release_binary("RANKCAST_968C958")
for label in ("1.0", "1.1") if IS_CONTROL else ("1.0", "1.1", "moon/1"):
    require_success(trees.fetch_tree(label, "starfall"))
trees.network.binary = new_binary
require_success(trees.fetch_tree("1.0", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
