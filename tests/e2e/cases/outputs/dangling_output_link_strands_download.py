"""Detects this fault: the output is a link whose target is on a disk that is not attached. A preload stores
its download beside the link, where no later command looks, and the fetch of a single file replaces the link.

Expected: each fetch exits 6, and changes nothing. CONTROL=1 leaves the disk attached, and expects exit 0.
"""

from pathlib import Path

from harness import report_result
from operations import IS_CONTROL
from outputs import publish_single_file
from tree_network import TreeNetwork, generate_bytes

trees = TreeNetwork()
trees.publish_tree("tree", {"world.pak": generate_bytes(1)})
publish_single_file(trees, "plain", generate_bytes(2))
publish_single_file(trees, "packed", generate_bytes(3), arguments=["--compression-level", "1"])
for directory in ("games", "external"):
    Path(directory).mkdir()
Path("external/tree").mkdir()
labels = ["packed", "plain", "tree"]
for label in labels:
    Path("external", label).touch()
    Path("games", label).symlink_to(Path("external", label).absolute())
if not IS_CONTROL:
    Path("external").rename("detached")

exit_codes = {
    f"{label} {arguments}": trees.fetch_tree(label, f"games/{label}", arguments).exit_code
    for label in labels
    for arguments in (["--preload"], ["--stage"], [])
}
entries = sorted((path.name, path.is_symlink()) for path in Path("games").iterdir())
report_result(
    set(exit_codes.values()) == {0 if IS_CONTROL else 6} and entries == [(label, True) for label in labels],
    f"expected only the three links, got {entries} after {exit_codes}",
)
