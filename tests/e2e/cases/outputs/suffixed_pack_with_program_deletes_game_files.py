"""Detects this fault: the pack 1.0-hd, which has the game 1.0 as `--base` and changes its program and all
textures, deletes the game's audio files.

Expected: the game keeps its audio files. With CONTROL=1, the pack has no program.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from statements import set_components
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files


def make_archives(directory, seed):
    return {f"{directory}/{index}.pak": generate_bytes(f"{seed}{index}") for index in range(5)}


def make_program(seed):
    return {"game": Executable(generate_bytes(seed))}


trees = TreeNetwork()
set_components({"1.0-hd": "hd"})
expected_files = make_archives("audio", "audio")
trees.publish_tree("1.0", {**make_program(1), **make_archives("textures", "standard"), **expected_files})
pack_program = {} if IS_CONTROL else make_program(2)
trees.publish_tree("1.0-hd", {**pack_program, **make_archives("textures", "hd")}, "1.0")
for label in ("1.0", "1.0-hd"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = list_wrong_files("starfall", expected_files)
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
