"""Detects this fault: after a player has switched from `stable` to `beta`, the next large update by
`stable` keeps the dropped files and displaces unmodified ones.

Every version has `--base`, and the current release performs every fetch. The beta replaces release/1.0 by
its common paths, which removes the confirmation of `stable` from the record.

Expected: the output has only the files of release/2.0, and nothing is displaced. CONTROL=1 skips the beta.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


def create_game(seed, indexes):
    return {"game": Executable(generate_bytes(seed)), **create_archives("data", indexes)}


trees = TreeNetwork()
expected_files = create_game(3, range(5, 13))
trees.publish_tree("release/1.0", create_game(1, range(8)))
trees.publish_tree("beta/1.1", create_game(2, range(8)), "release/1.0")
trees.publish_tree("release/2.0", expected_files, "release/1.0")
trees.set_channel("stable", "release/1.0")
trees.set_channel("testing", "beta/1.1")
for channel in ("stable",) if IS_CONTROL else ("stable", "testing"):
    require_success(trees.fetch_tree(channel, "starfall"))
trees.set_channel("stable", "release/2.0")
require_success(trees.fetch_tree("stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
