"""Detects this fault: an update over a chain of deltas fills the disk, although its space check has passed.

The console has version 1, and fetches version 3. Both deltas change every file, so the first one waits in a
temporary file. Neither --estimate nor the space check counts that file.

Expected: with 10% more free space than --estimate shows, the fetch exits 0. CONTROL=1 fetches version 2.
"""

import os
import shutil
from pathlib import Path

from harness import mount_tmpfs, report_result, require_success
from tree_network import Executable, TreeNetwork, generate_bytes

FILE_COUNT, FILE_BYTES = 12, 2_000_000


def edit_version(version, seed, size_bytes):
    """Changes `size_bytes` of every 10,000 bytes of each level."""
    edited_version = dict(version)
    for index in range(FILE_COUNT):
        content = bytearray(version[f"level{index}.pak"])
        for offset in range(0, FILE_BYTES, 10_000):
            content[offset:offset + size_bytes] = generate_bytes(f"{seed} {index} {offset}", size_bytes)
        edited_version[f"level{index}.pak"] = bytes(content)
    return edited_version


trees = TreeNetwork()
first_version = {f"level{index}.pak": generate_bytes(index, FILE_BYTES) for index in range(FILE_COUNT)}
first_version["game"] = Executable(generate_bytes(100))
second_version = edit_version(first_version, 2, 4000)
trees.publish_tree("1", first_version)
trees.publish_tree("2", second_version, "1")
trees.publish_tree("3", edit_version(second_version, 3, 100), "2")
os.mkdir("library")
mount_tmpfs("library", 100 << 20)
require_success(trees.fetch_tree("1", "library/starfall"))

label = "2" if os.environ.get("CONTROL") else "3"
disk_bytes = require_success(trees.fetch_tree(label, "library/starfall", ["--estimate"])).result["disk_bytes"]
Path("library/filler").write_bytes(bytes(shutil.disk_usage("library").free - disk_bytes * 11 // 10))
updates = [trees.fetch_tree(label, "library/starfall")]
while updates[-1].exit_code != 0 and len(updates) < 5:
    updates.append(trees.fetch_tree(label, "library/starfall"))
report_result(updates[0].exit_code == 0,
              f"--estimate needs {disk_bytes} bytes; with 10% more, consecutive fetches exited "
              f"{[update.exit_code for update in updates]}: {updates[0].format_outcome()[:200]}")
