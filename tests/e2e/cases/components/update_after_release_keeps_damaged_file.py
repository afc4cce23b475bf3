"""Without any option, the update at a scheduled release exits 0 with a damaged kept file.

A waiting fetch hashes the output before the release. The disk then damages a file, which changes neither of
its times. The case writes to the image of an unmounted ext4 volume, which only holds the kept file's
directory.

Promise: P1 in docs/guarantees.md and without `--trust-unchanged`, every fetch hashes each file that it keeps.
Expected: the fetch repairs the file or fails. With CONTROL=1, the damage precedes the fetch.
"""

import datetime
import time
from pathlib import Path

from harness import report_result, require_trigger, wait_until
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from outputs import Volume
from tree_network import NAME_PREFIX, generate_bytes, list_wrong_files

RELEASE_DELAY_S = 12

trees = ComponentNetwork()
kept_files = {"data/levels.pak": generate_bytes(1, 3_000_000)}
files = {**kept_files, "game.bin": b"build 2"}
trees.publish_component("game/1", {**kept_files, "game.bin": b"build 1"})
trees.publish_component("game/2", files, "game/1", arguments=["--embargo"])
volume = Volume("ext4", OUTPUT / "data", 50 << 20)
trees.install_components("game/1")
if IS_CONTROL:
    volume.corrupt_file(OUTPUT / "data/levels.pak", 1_500_000)
release_time = int(time.time()) + RELEASE_DELAY_S
release_text = datetime.datetime.fromtimestamp(release_time, datetime.timezone.utc).strftime(
    "%Y-%m-%dT%H:%M:%SZ"
)
trees.run_publisher_command("release", [f"{NAME_PREFIX}/game/2", "--at", release_text])
fetch = trees.start_fetch("game/2", OUTPUT, ["--preload", "--wait"])
if not IS_CONTROL:
    wait_until(Path(f"{OUTPUT}.rankcast/stamps-recent").exists, RELEASE_DELAY_S / 2)
    time.sleep(0.5)
    volume.corrupt_file(OUTPUT / "data/levels.pak", 1_500_000)
    require_trigger(time.time() < release_time, "the damage has followed the release")
fetch.wait_for_exit()
wrong_paths = list_wrong_files(OUTPUT, files)
report_result(
    fetch.exit_code in (6, 7) or (fetch.exit_code == 0 and not wrong_paths),
    f"expected a repair or an error, got exit {fetch.exit_code} with wrong files {wrong_paths}",
)
