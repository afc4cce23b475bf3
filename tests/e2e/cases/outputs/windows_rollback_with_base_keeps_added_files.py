"""Detects this fault: a rollback by name from 1.1 to its `--base` 1.0 keeps the files that 1.1 has added
and displaces its changed files, if the program is a `.exe` file and 1.0 was never installed.

Version 1.1 changes the program and the 8 archives, and adds 4.

Expected: the output has only the files of 1.0, and nothing is displaced. CONTROL=1 sets the executable bit.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


trees = TreeNetwork()
versions = {}
for label, archive_count, base_label in (("1.0", 8, None), ("1.1", 12, "1.0")):
    program = Executable(generate_bytes(label)) if IS_CONTROL else generate_bytes(label)
    versions[label] = {"game.exe": program, **create_archives("data", range(archive_count), label)}
    trees.publish_tree(label, versions[label], base_label)
for label in ("1.1", "1.0"):
    require_success(trees.fetch_tree(label, "starfall"))
expected_files = versions["1.0"]
stale_paths = sorted(set(read_tree("starfall")) - set(expected_files))
displaced_count = len(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and displaced_count == 0,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_count} displaced",
)
