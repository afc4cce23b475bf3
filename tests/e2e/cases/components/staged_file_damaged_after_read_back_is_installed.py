"""A fetch installs a staged file that the disk has damaged after its early read-back, and exits 0.

A small file is complete and read back within the first seconds of a slow download. The case then flips a bit
of its block in the image of the volume, which changes no time, and evicts the file from the page cache.

Promise: P1 in docs/guarantees.md and "exit 0 means the published bytes".
Expected: the fetch installs the published bytes or fails. CONTROL=1 omits the damage.
"""

import mmap
import os
import time

from harness import report_result, require_trigger, wait_until
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume, find_files_with_content
from tree_network import generate_bytes, list_wrong_files

trees = ComponentNetwork()
files = {"a.pak": generate_bytes(1, 500_000), "z.pak": generate_bytes(2, 12_000_000)}
trees.publish_component("game/1", files)
volume = Volume("ext4", OUTPUT.parent, 80 << 20, "-b 4096")
fetch = trees.start_fetch("game/1", OUTPUT, ["--rate-limit", "8Mbit"])
require_trigger(
    wait_until(lambda: find_files_with_content(OUTPUT.parent, files["a.pak"]), 8), "a.pak is not staged"
)
staged_path = find_files_with_content(OUTPUT.parent, files["a.pak"])[0]
time.sleep(3)  # A sync and a read-back run every second.
if not IS_CONTROL:
    volume.sync_volume()
    with volume.image.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as image:
        position = image.find(files["a.pak"][8192:8448])
    with volume.image.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([files["a.pak"][8192] ^ 1]), position)
    require_trigger(
        staged_path.exists() and fetch.process.poll() is None, "the fetch has ended before the damage"
    )
    with staged_path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
fetch.wait_for_exit()
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(
    fetch.exit_code == 6 or (fetch.exit_code == 0 and not wrong_paths),
    f"expected the published bytes or exit 6, got exit {fetch.exit_code} with wrong files {wrong_paths}",
)
