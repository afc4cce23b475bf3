"""Detects this fault: a fetch of dlc/1002 exits 0 and deletes all archives of dlc/1001.

Each has its own earlier placeholder as `--base`, has dropped the same text file, and has its own 5 kB
`setup.exe`. That program is their only common path. The console has never installed a placeholder.

Expected: both expansions keep their archives. With CONTROL=1, the placeholders have different paths.
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import TreeNetwork, generate_bytes


def create_archives(directory, indexes, seed=""):
    return {f"{directory}/{index}.pak": generate_bytes(f"{directory}-{index}-{seed}") for index in indexes}


trees = TreeNetwork()
expected_files = {}
for label, name in (("dlc/1001", "moon"), ("dlc/1002", "mars")):
    archives = create_archives(name, range(6))
    expected_files.update(archives)
    trees.publish_tree(f"preorder/{name}", {f"{name}.txt" if IS_CONTROL else "soon.txt": name.encode()})
    trees.publish_tree(label, {"setup.exe": generate_bytes(name, 5000), **archives}, f"preorder/{name}")
for label in ("dlc/1001", "dlc/1002"):
    require_success(trees.fetch_tree(label, "starfall"))
lost_paths = sorted(set(expected_files) - set(read_tree("starfall")))
report_result(not lost_paths, f"expected no missing file after exit 0, got {lost_paths}")
