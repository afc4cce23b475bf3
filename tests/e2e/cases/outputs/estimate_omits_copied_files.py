"""Detects this fault: --estimate shows that an update needs no disk space, but the fetch copies a whole
file, and exits 6 for lack of it.

Expected: no fetch lacks space after an estimate that fits. CONTROL=1 leaves out the hard link and the
rename.
"""

import os
import shutil

from harness import report_result, require_success
from outputs import Volume
from tree_network import Executable, TreeNetwork, generate_bytes

is_control = bool(os.environ.get("CONTROL"))
trees = TreeNetwork()
archive, program = generate_bytes(1, 20_000_000), Executable(generate_bytes(2))
trees.publish_tree("1", {"game.bin": program, "Editor": archive})
trees.publish_tree("2", {"game.bin": program, "Editor": Executable(archive)}, "1")
trees.publish_tree("3", {"game.bin": program, "Editor" if is_control else "editor": archive}, "1")
failures = []
for file_system_type, label in (("ext4", "2"), ("exfat", "3")):
    volume = Volume(file_system_type, file_system_type, 36 << 20)
    output = volume.directory / "starfall"
    require_success(trees.fetch_tree("1", output))
    if file_system_type == "ext4" and not is_control:
        os.link(output / "Editor", volume.directory / "backup-of-editor")
    free_bytes = shutil.disk_usage(output).free
    disk_bytes = require_success(trees.fetch_tree(label, output, ["--estimate"])).result["disk_bytes"]
    fetch = trees.fetch_tree(label, output)
    print(f"{file_system_type}: disk_bytes {disk_bytes}, {free_bytes} free; fetch: {fetch.format_outcome()}")
    if disk_bytes < free_bytes and fetch.exit_code != 0:
        failures.append(f"{file_system_type} (disk_bytes {disk_bytes})")
    volume.unmount_image()
report_result(not failures, f"expected each fetch to fit as estimated, got exit 6 on {failures}")
