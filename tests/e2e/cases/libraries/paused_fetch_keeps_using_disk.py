"""Detects this fault: a paused update goes on reading the whole installation.

Expected: at most 50 MB of reads after the pause, and a complete update after the resume. With CONTROL=1, the
launcher cancels the fetch instead.
"""

import time
from pathlib import Path

from client_library import OK, PHASE_RESOLVING, Fetch
from harness import create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

MAX_READ_BYTES = 50_000_000


def get_read_bytes():
    return int(Path("/proc/self/io").read_text().split()[1])


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
files = {f"level{index}.pak": network.rng.randbytes(1000) * 20_000 for index in range(30)}
require_success(publish_tree(network, origins, create_tree("build", files), "/game/1.0", timeout_s=60))
require_success(fetch_tree(network, [router], "/game/1.0", "output"))
create_tree("build", {"hotfix.ini": b"fixed"})
require_success(publish_tree(network, origins, "build", "/game/1.1", "--base", "/game/1.0", timeout_s=60))
with Fetch("/game/1.1", [router], "output") as fetch:
    while fetch.get_state()["phase"] == PHASE_RESOLVING:
        time.sleep(0.001)
    (fetch.cancel_transfer if IS_CONTROL else fetch.pause_transfer)()
    start_bytes = get_read_bytes()
    time.sleep(2)
    read_bytes = get_read_bytes() - start_bytes
    fetch.resume_transfer()
    is_complete = IS_CONTROL or (fetch.wait_for_outcome() == OK and Path("output/hotfix.ini").exists())
report_result(read_bytes <= MAX_READ_BYTES and is_complete,
              f"expected at most 50 MB of reads after the pause, got {read_bytes / 1e6:.0f} MB of 600 MB; "
              f"the resumed fetch has {fetch.format_outcome()}")
