"""Detects this fault: if release 968c958 has once mistaken an expansion for its game, the two delete each
other for good.

Expected: both products are installed. With CONTROL=1, the current release makes all fetches. The script
reads the earlier program's path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

trees = TreeNetwork()
current_binary = trees.network.binary
common_files = {"crash-reporter": Executable(generate_bytes(2))}
products = {
    "440": {**common_files, **{f"data/{index}.pak": generate_bytes(index) for index in range(10)}},
    "442": {**common_files, "dlc/mars.pak": generate_bytes(20)},
}
for number, files in products.items():
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
for binary in (current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958"), current_binary):
    trees.network.binary = binary
    for number in products:
        require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
lost_counts = {number: len(list_wrong_files("starfall", files)) for number, files in products.items()}
report_result(not any(lost_counts.values()), f"expected 0 missing files of each product, got {lost_counts}")
