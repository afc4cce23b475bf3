"""A fetch that finds a staged pack withdrawn also erases the unfinished download of the game.

The removal of the staged version sweeps the whole staging directory and all records of partial downloads.

Promise: "each component has its own preload, staged version and unfinished download" (docs/components.md) and
docs/launcher-guide.md (after a kill, "the same command resumes").
Expected: the game's fetch receives at most 10 of its 12 MB. CONTROL=1 omits the unpublish.
"""

from pathlib import Path

from harness import report_result, require_success, require_trigger, wait_until
from installation import OUTPUT, ComponentNetwork
from operations import IS_CONTROL
from tree_network import NAME_PREFIX, generate_bytes


def count_staged_bytes():
    return sum(path.stat().st_blocks * 512 for path in Path(f"{OUTPUT}.rankcast/staging").glob("*"))


trees = ComponentNetwork()
trees.publish_component(
    "game/1", {f"level{index}.pak": generate_bytes(index, 1_000_000) for index in range(12)}
)
trees.publish_component("french/1", {"fr.pak": b"french"})
interrupted = trees.start_fetch("game/1", OUTPUT, ["--rate-limit", "16Mbit"])
require_trigger(wait_until(lambda: count_staged_bytes() > 6_000_000, 60), "the download has not reached 6 MB")
require_trigger(
    interrupted.wait_for_exit(kill_after_s=0).exit_code == -9, "the download has ended before the kill"
)
trees.stage_components("french/1")
if not IS_CONTROL:
    trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/french/1"])
trees.fetch_component("french/1")
fetch = require_success(trees.fetch_component("game/1"))
received_bytes = sum(path["bytes_received"] for path in fetch.result["paths"])
report_result(received_bytes <= 10_000_000, f"expected at most 10000000 received bytes, got {received_bytes}")
