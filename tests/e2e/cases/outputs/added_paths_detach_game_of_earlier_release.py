"""Detects this fault: if release 3e2d03f has installed 1.0, and 1.1 only adds archives, an update by name
with `--base` displaces unmodified files, and no later version deletes a file of 1.0.

Expected: the output has only the files of 1.2, and nothing is displaced. With CONTROL=1, the current release
has installed 1.0. The script reads the earlier program's path from RANKCAST_3E2D03F.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree, run_fetch
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
installer = trees.network.binary if IS_CONTROL else get_release_binary("RANKCAST_3E2D03F")
files = {f"data/{index}.pak": generate_bytes(index) for index in range(8)}
files["game"] = Executable(generate_bytes("game"))
trees.publish_tree("1.0", files)
require_success(run_fetch(installer, [trees.router], f"{NAME_PREFIX}/1.0", "starfall"))
files.update({f"data/{index}.pak": generate_bytes(f"new-{index}") for index in range(7, 12)})
trees.publish_tree("1.1", files, "1.0")
require_success(trees.fetch_tree("1.1", "starfall"))
del files["data/0.pak"]
trees.publish_tree("1.2", files, "1.1")
require_success(trees.fetch_tree("1.2", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
displaced_paths = sorted(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and not displaced_paths,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_paths}",
)
