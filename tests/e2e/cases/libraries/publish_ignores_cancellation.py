"""Detects this fault: a publish that is cancelled while it compresses its last frames is uploaded and
committed, with RANKCAST_OK.

Expected: each of 10 cancelled calls gives RANKCAST_CANCELLED. CONTROL=1 uses a source of many frames, so
that the packer starts another one after the cancellation.
"""

import os
from pathlib import Path

from client_library import CANCELLED, MODE_RESOLVE, OK, Fetch, Publisher
from harness import NAME, create_network, mount_tmpfs, report_result, require_condition

CALL_COUNT = 10
FRAME_COUNT = 8 * os.cpu_count() if os.environ.get("CONTROL") == "1" else 1

network = create_network()
origins = network.add_origins(2)
for origin in origins:
    mount_tmpfs(origin.directory, 200_000_000)  # Like origins with fast disks beside the build server.
    origin.settings["peer"] = [peer.address for peer in origins]
    origin.start_process()
words = [network.rng.randbytes(network.rng.randrange(2, 9)) for _ in range(3000)]
Path("build").mkdir()
for index in range(FRAME_COUNT):
    Path(f"build/script{index}").write_bytes(b"".join(network.rng.choices(words, k=200_000)))

outcomes = []
for index in range(CALL_COUNT):
    phases = []
    publisher = Publisher(origins, on_progress=lambda progress: bool(phases.append(progress["phase"])))
    status = publisher.publish_version("build", f"{NAME}-{index}", compression_level=19)
    require_condition(phases and status in (OK, CANCELLED), f"status {status} after the phases {phases}")
    with Fetch(f"{NAME}-{index}", [origins[0]], mode=MODE_RESOLVE) as fetch:
        outcomes.append((phases[0], status, fetch.wait_for_outcome() == OK))
ignored_count = sum(status == OK and phase == "compressing" for phase, status, _ in outcomes)
report_result(
    ignored_count == 0,
    (
        f"{ignored_count} of {CALL_COUNT} calls that were cancelled while compressing give "
        f"RANKCAST_OK; {sum(is_public for *_, is_public in outcomes)} names are public"
    ),
)
