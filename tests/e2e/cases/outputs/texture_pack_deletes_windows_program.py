"""Detects this fault: a texture pack that has its game as `--base` and overrides most
of its files deletes game.exe, if that has no executable bit, as in a build for Windows.

Expected: the pack is installed beside the game, because it drops an executable. CONTROL=1 gives the program
an executable bit.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files


def create_textures(seed):
    return {f"textures/{index}.dds": generate_bytes(f"{seed}-{index}") for index in range(10)}


trees = TreeNetwork()
program = generate_bytes("game")
other_files = {"game.exe": Executable(program) if IS_CONTROL else program, "levels.pak": generate_bytes(1)}
trees.publish_tree("game/1.0", {**other_files, **create_textures("standard")})
trees.publish_tree("hd-textures/1.0", create_textures("hd"), "game/1.0")
for product in ("game", "hd-textures"):
    trees.set_channel(f"{product}/stable", f"{product}/1.0")
    require_success(trees.fetch_tree(f"{product}/stable", "starfall"))
lost_paths = list_wrong_files("starfall", other_files)
report_result(not lost_paths, f"expected no missing file of the game after exit 0, got {lost_paths}")
