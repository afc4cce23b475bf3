"""Detects this fault: "2.0-rc1" counts as later than "2.0", so 2.0 is installed beside its own `--base` if
it adds a tool and changes most bytes. No later version then deletes a file of the release candidate.

Expected: the output has only the files of 2.1, and nothing is displaced. CONTROL=1 names the release
candidate "1.9-rc1".
"""

from harness import report_result, require_success
from operations import IS_CONTROL, read_tree
from tree_network import Executable, TreeNetwork, generate_bytes

trees = TreeNetwork()
candidate_label = "1.9-rc1" if IS_CONTROL else "2.0-rc1"
files = {"game": Executable(generate_bytes(1)), "main.pak": generate_bytes(2), "intro.pak": generate_bytes(3)}
trees.publish_tree(candidate_label, files)
files.update({"game": Executable(generate_bytes(4)), "main.pak": generate_bytes(5)})
files["crash-reporter"] = Executable(generate_bytes(6))
trees.publish_tree("2.0", files, candidate_label)
del files["intro.pak"]
trees.publish_tree("2.1", files, "2.0")
for label in (candidate_label, "2.0", "2.1"):
    require_success(trees.fetch_tree(label, "starfall"))
stale_paths = sorted(set(read_tree("starfall")) - set(files))
displaced_paths = sorted(read_tree("starfall.rankcast/displaced"))
report_result(
    not stale_paths and not displaced_paths,
    f"expected no dropped and no displaced file, got {stale_paths} and {displaced_paths}",
)
