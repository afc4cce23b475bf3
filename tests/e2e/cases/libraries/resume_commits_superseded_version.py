"""Detects this fault: a fetch that is paused after its last byte commits at the resume without asking any
path.

Expected: the resumed fetch installs the channel's current target. CONTROL=1 pauses while data is still
missing.
"""

import os
import time
from pathlib import Path

from client_library import OK, PHASE_VERIFYING, RUNNING, Fetch
from harness import report_result, require_condition
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files

IS_CONTROL = os.environ.get("CONTROL") == "1"
ATTEMPT_COUNT = 8


def start_paused_fetch(router, output):
    """Returns a paused fetch that needs no more data (in the control, one that does), or None."""

    def pause_once(fetch, progress):
        # A pause also stops the writes, so it must follow the last of them.
        min_bytes = 1 if IS_CONTROL else max(1, progress.size_bytes)
        if fetch.handle and progress.verified_bytes >= min_bytes and not pause_times:
            pause_times.append(time.monotonic())
            fetch.pause_transfer()

    pause_times = []
    fetch = Fetch(
        f"{NAME_PREFIX}/stable",
        [f"{router},pinned"],
        output,
        on_progress=pause_once,
        rate_limit_bps=20e6 if IS_CONTROL else 0,
    )
    while fetch.wait_for_outcome(0.05) == RUNNING and not (
        pause_times and time.monotonic() > pause_times[0] + 5
    ):
        pass
    require_condition(fetch.status in (OK, RUNNING), f"the fetch has failed with {fetch.format_outcome()}")
    if fetch.status == RUNNING and (fetch.get_state()["phase"] == PHASE_VERIFYING) != IS_CONTROL:
        return fetch
    fetch.destroy_fetch()
    return None


trees = TreeNetwork()
good_files = {"game.bin": generate_bytes(1)}
bad_files = {
    "game.bin": generate_bytes(2),
    "assets.pak": generate_bytes(3, 20_000_000) if IS_CONTROL else generate_bytes(3, 1000) * 500_000,
}
trees.publish_tree("1.0", good_files)
trees.publish_tree("1.1", bad_files, arguments=["--compression-level", "1"])
trees.set_channel("stable", "1.1")

output = Path("game")
for _ in range(ATTEMPT_COUNT):
    if fetch := start_paused_fetch(trees.router, output):
        break
    Path(output, "assets.pak").unlink(missing_ok=True)
require_condition(fetch, f"{ATTEMPT_COUNT} fetches have ended before the pause")

trees.set_channel("stable", "1.0")
trees.run_publisher_command("unpublish", [f"{NAME_PREFIX}/1.1"])
time.sleep(3)
resume_time = time.monotonic()
fetch.resume_transfer()
fetch.wait_for_outcome(30)
release = fetch.get_release()
report_result(
    fetch.status == OK and not list_wrong_files(output, good_files),
    (
        f"{time.monotonic() - resume_time:.2f} s after the resume: {fetch.format_outcome()}, installed "
        f"{release['name']} (channel version {release['channel_version']}), is_confirmed_by_origins "
        f"{fetch.get_state()['is_confirmed_by_origins']}; expected {NAME_PREFIX}/1.0"
    ),
)
