"""Detects this fault: a fetch whose progress callback takes over 1 s never ends, and ignores its timeout.

Expected: "a slow one slows the transfer" (docs/library.md), so a fetch of 20 kB succeeds within 28 s.
CONTROL=1 makes each call take 0.8 s.
"""

import time

from client_library import OK, Fetch
from harness import NAME, create_network, report_result
from operations import IS_CONTROL, wait_until_ready

CALLBACK_DURATION_S = 0.8 if IS_CONTROL else 1.2

network = create_network()
origins = network.start_origins(2)
router = network.start_router("router", origins)
network.publish_content(20_000, origins)
wait_until_ready(router)
link = network.add_link(router, 100, 40)

start_time = time.monotonic()
fetch = Fetch(NAME, [f"{link},pinned"], "output", on_progress=lambda *_: time.sleep(CALLBACK_DURATION_S))
fetch.wait_for_outcome(28)
report_result(
    fetch.status == OK,
    (
        f"{fetch.format_outcome()} after {time.monotonic() - start_time:.1f} s in phase "
        f"{fetch.get_state()['phase']}, with {fetch.get_progress()['verified_bytes']} verified bytes"
    ),
)
