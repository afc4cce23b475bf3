"""Detects this fault: one unreadable block in the staging file of a plain file fails every resume with
exit 6.

Expected: one of 3 runs exits 0 with the published bytes. CONTROL=1 uses ext4, which returns the flipped
bit. It needs btrfs-progs.
"""

import os
from pathlib import Path

from harness import report_result, require_condition
from outputs import Volume, publish_single_file
from tree_network import TreeNetwork, generate_bytes, read_optional_file

trees = TreeNetwork()
content = generate_bytes(1, 20_000_000)
publish_single_file(trees, "1", content)
volume = Volume("ext4" if os.environ.get("CONTROL") else "btrfs", "disk", 128 << 20)
output = volume.directory / "firmware.img"
staging_file = Path(f"{output}.rankcast-part")
trees.fetch_tree("1", output, ["--rate-limit", "32Mbit/s", "--deadline", "2"])
require_condition(
    read_optional_file(staging_file)[: 1 << 20] == content[: 1 << 20], "the first MiB is not staged"
)
volume.corrupt_file(staging_file, 500_000)

fetches = [trees.fetch_tree("1", output) for _ in range(3)]
is_complete = read_optional_file(output) == content
volume.unmount_image()
report_result(
    is_complete,
    (
        "expected a resume to complete, got the exit codes "
        f"{[fetch.exit_code for fetch in fetches]}; last: {fetches[-1].format_outcome()}"
    ),
)
