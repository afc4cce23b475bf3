"""Detects this fault: after a fetch of the expansion has separated a record that
release 968c958 has merged, a texture pack that has the game as `--base` and overrides 60% of its paths
deletes the game's other files, if none has an executable bit.

Expected: the game's other files stay, because the names are unrelated and the overlap is not large. With
CONTROL=1, the current release makes all fetches. The script reads the earlier program's path from
RANKCAST_968C958.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, get_release_binary
from tree_network import TreeNetwork, generate_bytes, list_wrong_files


def create_textures(seed):
    return {f"textures/{index}.dds": generate_bytes(f"{seed}-{index}", 10_000) for index in range(6)}


trees = TreeNetwork()
current_binary = trees.network.binary
other_files = {path: generate_bytes(path) for path in ("game.exe", "levels.pak", "audio.pak")}
game = {"menu.pak": generate_bytes(1), **other_files, **create_textures("standard")}
expansion = {"menu.pak": generate_bytes(2), "dlc/mars.pak": generate_bytes(20)}
for number, files in (("440", game), ("442", expansion)):
    trees.publish_tree(f"apps/{number}/1.0", files)
    trees.set_channel(f"apps/{number}/stable", f"apps/{number}/1.0")
trees.publish_tree("hd-textures/1.0", create_textures("hd"), "apps/440/1.0")
trees.network.binary = current_binary if IS_CONTROL else get_release_binary("RANKCAST_968C958")
for number in ("442", "440"):
    require_success(trees.fetch_tree(f"apps/{number}/stable", "starfall"))
trees.network.binary = current_binary
for label in ("apps/442/stable", "hd-textures/1.0"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", other_files)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
