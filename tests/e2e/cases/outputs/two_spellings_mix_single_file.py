"""Detects this fault: two fetches of a single file to FUSE exFAT, with the output spelled in different
case, write one staging file.

Expected: a fetch that exits 0 leaves the bytes of one version. CONTROL=1 has one spelling.
"""
import os
from pathlib import Path
from harness import report_result, require_condition, wait_until
from outputs import Volume, publish_single_file
from tree_network import TreeNetwork, generate_bytes, read_optional_file

trees = TreeNetwork()
contents = {label: generate_bytes(int(label), 6_000_000) for label in ("1", "2")}
for label, content in contents.items():
    publish_single_file(trees, label, content)
volume = Volume("exfat", "card", 64 << 20)
first_fetch = trees.start_fetch("1", "card/game.pak", ["--rate-limit", "16Mbit/s"])
staging_file = Path("card/game.pak.rankcast-part")
require_condition(
    wait_until(lambda: len(read_optional_file(staging_file) or b"") > 1_000_000, 20), "nothing is staged"
)
second_fetch = trees.fetch_tree("2", "card/game.pak" if os.environ.get("CONTROL") else "card/Game.pak")
first_fetch.wait_for_exit()
volume.unmount_image()
volume.mount_image()  # FUSE caches each spelling separately.
is_whole = read_optional_file(Path("card/game.pak")) in contents.values()
volume.unmount_image()
report_result(
    is_whole,
    (
        f"expected one whole version, got {is_whole} after {first_fetch.format_outcome()} and"
        f" {second_fetch.format_outcome()}"
    ),
)
