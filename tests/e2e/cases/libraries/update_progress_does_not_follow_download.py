"""Detects this fault: during an update, the library's progress stands nearly still and then jumps to 100%.

Expected: `downloaded_bytes` over `download_bytes` stays within 25 points of the received share. With
CONTROL=1, it is a first installation.
"""

import time

from client_library import OK, PHASE_DOWNLOADING, RUNNING, Fetch
from harness import create_network, report_result, require_condition, require_success
from operations import IS_CONTROL, wait_until_ready
from trees import create_tree, fetch_tree, publish_tree

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
files = {f"level{index}.pak": network.rng.randbytes(4_000_000) for index in range(15)}
require_success(publish_tree(network, origins, create_tree("build1", files), "/game/1.0"))
create_tree("build2", {**{path: data + b"fix" for path, data in files.items()},
                       "game.exe": network.rng.randbytes(5_000_000)})
require_success(publish_tree(network, origins, "build2", "/game/1.1", "--base", "/game/1.0"))
if not IS_CONTROL:
    require_success(fetch_tree(network, [router], "/game/1.0", "output"))
samples = []
with Fetch("/game/1.1", [router], "output", rate_limit_bps=130e6 if IS_CONTROL else 10e6) as fetch:
    while fetch.wait_for_outcome(0) == RUNNING:
        state = fetch.get_state()
        if state["phase"] == PHASE_DOWNLOADING and state["download_bytes"]:
            samples.append((fetch.get_path_progress()["bytes_received"],
                            fetch.get_downloaded_bytes() / state["download_bytes"]))
        time.sleep(0.2)
    require_condition(fetch.status == OK, f"the fetch ended with {fetch.format_outcome()}")
    total_bytes = fetch.get_path_progress()["bytes_received"]
error = max((abs(received_bytes / total_bytes - share) for received_bytes, share in samples), default=1)
report_result(error <= 0.25, f"the progress differed from the received share by up to {error:.0%}")
