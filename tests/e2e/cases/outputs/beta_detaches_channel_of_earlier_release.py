"""Detects this fault: after a visit to another channel, the channel that release 968c958 has installed keeps
the files that its next version drops.

Expected: the output has only the files of release/2.0. With CONTROL=1, this release installs release/1.0. The
script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree, run_fetch
from statements import set_components
from tree_network import NAME_PREFIX, Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
set_components({"1.0": "game", "1.1": "game", "2.0": "game"})
installer = trees.network.binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
steps = (("stable", "release/1.0", 0), ("testing", "beta/1.1", 0), ("stable", "release/2.0", 5))
for step_index, (channel, label, first_index) in enumerate(steps):
    files = {f"data/{index}.pak": generate_bytes(index) for index in range(first_index, first_index + 8)}
    files["game"] = Executable(generate_bytes(label))
    trees.publish_tree(label, files, "release/1.0" if step_index else None)
    trees.set_channel(channel, label)
    binary = trees.network.binary if step_index else installer
    require_success(run_fetch(binary, [trees.router], f"{NAME_PREFIX}/{channel}", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
report_result(not stale_paths, f"expected no stale file after exit 0, got {stale_paths}")
