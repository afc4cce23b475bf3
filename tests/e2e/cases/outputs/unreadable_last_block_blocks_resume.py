"""Detects this fault: an unreadable block that a write covers only in part fails every resume with exit 6,
because the kernel must read the rest of the block.

Expected: the next fetch or preload exits 0. CONTROL=1 uses ext4, which returns the flipped bit.
"""

from pathlib import Path

from harness import report_result, require_success
from operations import IS_CONTROL
from outputs import Volume, publish_single_file
from tree_network import TreeNetwork, generate_bytes, read_optional_file

SIZE_BYTES = 1_101_000

trees = TreeNetwork()
contents = {label: generate_bytes(label, SIZE_BYTES) for label in ("plain", "packed", "tree", "preload")}
publish_single_file(trees, "plain", contents["plain"])
publish_single_file(trees, "packed", contents["packed"], arguments=["--compression-level", "1"])
trees.publish_tree("tree", {"data": contents["tree"]})
publish_single_file(trees, "preload", contents["preload"])
volume = Volume("ext4" if IS_CONTROL else "btrfs", "disk", 128 << 20)
failures = {}
for label, pattern, offset, preparation, repetition in [
    ("plain", "plain.rankcast-part", SIZE_BYTES - 300, "--stage", []),
    ("packed", "packed.rankcast-part", SIZE_BYTES - 300, "--stage", []),
    ("tree", "tree.rankcast/staging/*", SIZE_BYTES - 300, "--stage", []),
    ("preload", "preload.rankcast/preload/*.version", (256 << 10) + 100, "--preload", ["--preload"]),
]:
    output = volume.directory / label
    require_success(trees.fetch_tree(label, output, [preparation]))
    volume.corrupt_file(next(volume.directory.glob(pattern)), offset)
    fetch = trees.fetch_tree(label, output, repetition)
    if fetch.exit_code == 0 and repetition:
        fetch = trees.fetch_tree(label, output)
    if read_optional_file(Path(output, "data") if label == "tree" else output) != contents[label]:
        failures[label] = fetch.format_outcome()
volume.unmount_image()
report_result(not failures, f"expected no failed resume, got {failures}")
