"""Detects this fault: on a full XFS volume, `discard` exits 6 and frees nothing, because it first creates
a file.

Expected: exit 0, and the data is gone. CONTROL=1 does not fill the disk.
"""

import os
from pathlib import Path

from harness import report_result, require_condition
from outputs import Volume, run_output_command
from tree_network import Executable, TreeNetwork, generate_bytes


def count_stored_bytes(output):
    return sum(path.stat().st_size for path in Path(f"{output}.rankcast").rglob("*") if path.is_file())


trees = TreeNetwork()
trees.publish_tree(
    "1", {"game.bin": Executable(generate_bytes(1)), "world.pak": generate_bytes(2, 12_000_000)}
)
volume = Volume("xfs", "disk", 310 << 20)
failures = []
for state, arguments in (
    ("interrupted", ["--rate-limit", "32Mbit/s", "--deadline", "2"]),
    ("staged", ["--stage"]),
    ("preloaded", ["--preload"]),
):
    output = volume.directory / state
    trees.fetch_tree("1", output, arguments)
    require_condition(count_stored_bytes(output) > 1_000_000 and not output.exists(), f"nothing is {state}")
    if not os.environ.get("CONTROL"):
        volume.fill_volume()
    discard = run_output_command(trees, "discard", output)
    print(f"{state}: {discard.format_outcome()}; {count_stored_bytes(output)} bytes remain")
    if discard.exit_code != 0 or count_stored_bytes(output) > 0:
        failures.append(state)
    (volume.directory / "filler").unlink(missing_ok=True)
volume.unmount_image()
report_result(not failures, f"expected discard to exit 0 and free the space, got failures for {failures}")
