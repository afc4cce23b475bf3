"""Detects this fault: after a fetch of the expansion has separated a record that
release 968c958 has merged, the game's update by its channel and with `--base` exits 0, and keeps the old
version's files for good.

Expected: the files of version 1.0 are deleted, because `--base` connects two names that differ only in the
last number. With CONTROL=1, the current release makes all fetches. The script reads the earlier program's
path from RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

COMMON_FILES = {"crash-reporter": Executable(generate_bytes("crash-reporter"))}


def create_version(number):
    return {
        **COMMON_FILES,
        "bin/game": Executable(generate_bytes(number)),
        **{f"data/{number}-{index}.pak": generate_bytes(f"{number}-{index}") for index in range(3)},
    }


trees = TreeNetwork()
current_binary = trees.network.binary
expansion = {**COMMON_FILES, "dlc/mars.pak": generate_bytes(20)}
for number, files in (("440", create_version(0)), ("442", expansion)):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("442", "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
trees.network.binary = current_binary
require_success(trees.fetch_tree("apps/442/stable", "starfall"))
for number in (1, 2):
    trees.publish_tree(f"apps/440/1.{number}", create_version(number), f"apps/440/1.{number - 1}")
    trees.set_channel("apps/440/stable", f"apps/440/1.{number}")
    require_success(trees.fetch_tree("apps/440/stable", "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(create_version(2)) - set(expansion))
report_result(not stale_paths, f"expected no file of an earlier version after exit 0, got {stale_paths}")
