"""Detects this fault: a fetch exits 0 with other bytes if a kept file is written in the same clock tick
as its previous write.

Expected: the published bytes, or an exit code other than 0. CONTROL=1 makes the change in a later second.
"""

import os
import time
from pathlib import Path

from harness import flip_bit, report_result, require_condition, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes, list_wrong_files

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
first_version = {"game.bin": Executable(generate_bytes(1)), "world.pak": generate_bytes(2)}
second_version = {**first_version, "game.bin": Executable(generate_bytes(3, 3_000_000))}
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
volume = Volume("ext4", "disk", 128 << 20, "-I 128")
for attempt_index in range(15):
    output = volume.directory / f"starfall{attempt_index}"
    kept_file, staging_directory = output / "world.pak", Path(f"{output}.rankcast/staging")
    require_success(trees.fetch_tree("1", output))
    time.sleep(1.02 - time.time() % 1)
    kept_file.write_bytes(first_version["world.pak"])
    saved_time = kept_file.stat().st_ctime_ns
    fetch = trees.start_fetch("2", output, ["--rate-limit", "8Mbit/s"])
    while not staging_directory.exists() and fetch.process.poll() is None:
        time.sleep(0.002)
    time.sleep(1.1 * is_control)
    flip_bit(kept_file, 1000)
    is_timely = fetch.process.poll() is None and (kept_file.stat().st_ctime_ns == saved_time) != is_control
    fetch.wait_for_exit()
    if is_timely:
        break
wrong_files = list_wrong_files(output, second_version)
volume.unmount_image()
require_condition(is_timely, "no write has had the intended time")
report_result(
    fetch.exit_code != 0 or not wrong_files,
    f"expected the published bytes or a failure, got {fetch.format_outcome()} and wrong files {wrong_files}",
)
