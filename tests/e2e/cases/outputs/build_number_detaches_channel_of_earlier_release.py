"""Detects this fault: after release 968c958 has installed "1.0/100" and "1.1/120" of one product by one
channel, the next update by that channel keeps the dropped files for good, although it has `--base`.

The update drops a tool. A later version that replaces the tool's directory with a file always exits 6.

Expected: each update exits 0, and leaves only its own files. CONTROL=1 names the versions "1.0.100",
"1.1.120" and so on. The script reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
set_components(dict.fromkeys(("100", "120", "140", "160"), "game"))
current_binary = trees.network.binary
labels = [f"1.{index}{'.' if IS_CONTROL else '/'}{100 + 20 * index}" for index in range(4)]
files = {f"data/{index}.pak": generate_bytes(index) for index in range(8)}
files["editor/run"] = Executable(generate_bytes("editor"))


def fetch_next_version(index, binary):
    files["game"] = Executable(generate_bytes(labels[index]))
    trees.network.binary = current_binary
    trees.publish_tree(labels[index], files, labels[index - 1] if index else None)
    trees.set_channel("stable", labels[index])
    trees.network.binary = binary
    return trees.fetch_tree("stable", "starfall")


for version_index in (0, 1):
    require_success(fetch_next_version(version_index, get_release_binary("RANKCAST_968C958")))
del files["editor/run"], files["data/0.pak"]
require_success(fetch_next_version(2, current_binary))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
files["editor"] = Executable(generate_bytes("new editor"))
update = fetch_next_version(3, current_binary)
report_result(
    not stale_paths and update.exit_code == 0,
    f"expected no dropped file and exit 0, got {stale_paths} and {update.format_outcome()}",
)
