"""A rollback from a mirror downloads the whole file instead of its delta, if it is paused while it scans its
output.

After a pause, a fetch uses its mirrors again only once it has requests for content. It looks up the delta
before that, so it asks the router that is down, and takes the timeout for the absence of the delta.

Promise (docs/mirrors.md): a mirror has the deltas, and "if no router has responded for 1 s, the mirror
supplies the record and the data until one delivers again".
Trigger: the router is down, and the launcher pauses and resumes the rollback in Phase::kScanning, as a Queue
does.
Expected: the rollback downloads under a tenth of the changed file. CONTROL=1 leaves out the pause.
"""

import os
import time
from pathlib import Path

from client_library import OK, PHASE_SCANNING, RUNNING
from harness import report_result, require_condition, require_success, require_trigger
from launcher_support import LauncherFetch, export_mirror, remove_proxy_variables, start_mirror_server
from tree_network import NAME_PREFIX, TreeNetwork, generate_bytes, list_wrong_files

SIZE_BYTES = 30_000_000
LEVEL_ARGUMENTS = ["--compression-level", "1"]

trees = TreeNetwork()
remove_proxy_variables()
# The files of zeros make the scan outlast a progress interval.
files = {"game": generate_bytes(1, SIZE_BYTES), **{f"asset{index}": bytes(100_000_000) for index in range(6)}}
patched_game = bytearray(files["game"])
patched_game[::20_000] = bytes(len(patched_game[::20_000]))
trees.publish_tree("1.0", files, arguments=LEVEL_ARGUMENTS)
trees.publish_tree("1.1", {**files, "game": bytes(patched_game)}, "1.0", LEVEL_ARGUMENTS)
require_success(trees.fetch_tree("1.1", "game"))
for path in files:
    os.utime(Path("game", path))  # The scan must then read every file.
export_mirror(trees.network, trees.origins)
url = start_mirror_server(trees.network, directives="log_not_found off;")
trees.router.kill_process()

with LauncherFetch(f"{NAME_PREFIX}/1.0", [trees.router, url], "game", timeout_s=30) as fetch:
    while fetch.get_state()["phase"] != PHASE_SCANNING and fetch.wait_for_outcome(0.001) == RUNNING:
        pass
    if os.environ.get("CONTROL") != "1":
        fetch.pause_transfer()
        time.sleep(0.5)
        require_trigger(fetch.get_state()["phase"] == PHASE_SCANNING, "the scan has ended before the pause")
        fetch.resume_transfer()
    require_condition(fetch.wait_for_outcome() == OK, f"the rollback has ended with {fetch.format_outcome()}")
    require_condition(not list_wrong_files("game", files), "the output has wrong files")
    report_result(
        fetch.get_mirror_bytes() < SIZE_BYTES / 10,
        (
            f"the mirror has supplied {fetch.get_mirror_bytes() / 1e6:.1f} MB for a file of"
            f" {SIZE_BYTES / 1e6:.0f} MB"
        ),
    )
