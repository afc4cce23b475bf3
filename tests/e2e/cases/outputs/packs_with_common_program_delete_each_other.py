"""Detects this fault: two language packs with a common uninstall.exe delete each other for good, if the first
German version had the paths of the English one and that as `--base`.

Each has its own channel. The next versions of both move to separate directories.

Expected: both packs keep their files. With CONTROL=1, the common file is uninstall.txt.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def make_pack(directory, seed):
    archives = {f"{directory}/{index}.pak": generate_bytes(f"{seed}{index}") for index in range(5)}
    return {"uninstall.txt" if IS_CONTROL else "uninstall.exe": b"uninstaller", **archives}


trees = TreeNetwork()
expected_files = {**make_pack("en", "en2"), **make_pack("de", "de2")}
trees.publish_tree("en/1", make_pack("voice", "en1"))
trees.publish_tree("de/1", make_pack("voice", "de1"), "en/1")
for language in ("en", "de"):
    trees.publish_tree(f"{language}/2", make_pack(language, f"{language}2"), f"{language}/1")
for number in (1, 2, 2):
    for language in ("en", "de"):
        trees.set_channel(f"{language}/stable", f"{language}/{number}")
        require_success(trees.fetch_tree(f"{language}/stable", "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
