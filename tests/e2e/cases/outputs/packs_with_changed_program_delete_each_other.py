"""Detects this fault: two language packs whose uninstall.exe differs delete each other at every fetch, if
the first German version had the paths of the English one and that as `--base`.

Each has its own channel. The next versions of both move to separate directories.

Expected: both packs keep their archives. With CONTROL=1, the two uninstallers are equal.
"""

from harness import report_result, require_success
from operations import IS_CONTROL
from tree_network import TreeNetwork, generate_bytes, list_wrong_files


def make_archives(directory, seed):
    return {f"{directory}/{index}.pak": generate_bytes(f"{seed}{index}") for index in range(5)}


def make_pack(language, number):
    uninstaller = generate_bytes("uninstaller" if IS_CONTROL else language, 500)
    directory = "voice" if number == 1 else language
    return {"uninstall.exe": uninstaller, **make_archives(directory, f"{language}{number}")}


trees = TreeNetwork()
expected_files = {**make_archives("en", "en2"), **make_archives("de", "de2")}
trees.publish_tree("en/1", make_pack("en", 1))
trees.publish_tree("de/1", make_pack("de", 1), "en/1")
for language in ("en", "de"):
    trees.publish_tree(f"{language}/2", make_pack(language, 2), f"{language}/1")
for number in (1, 2, 2):
    for language in ("en", "de"):
        trees.set_channel(f"{language}/stable", f"{language}/{number}")
        require_success(trees.fetch_tree(f"{language}/stable", "starfall"))
lost_paths = list_wrong_files("starfall", expected_files)
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
