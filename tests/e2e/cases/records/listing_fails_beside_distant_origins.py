"""Detects this fault: with the trust file of `keygen`, `list` exits 3 while names are being published, if one
origin is much nearer to the router than the others.

Expected: `list` exits 0 and shows the name that was published before it. With CONTROL=1, no publish runs.
"""

import itertools
import threading
import time

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, wait_until_ready

FIRST_NAME = "/cilverne/first"


def publish_files(job_index):
    for index in itertools.count():
        network.publish_file(source, f"/cilverne/{job_index}-{index % 4}", origins)


network = create_network()
origins = near, *distant_origins = network.add_origins(3)
# Without a link to the others, the near origin cannot bring their logs early.
distant_origins[0].settings["peer"] = [distant_origins[1].address]
for origin in distant_origins:
    network.connect_daemons(near, origin, 100, 400)
for origin in origins:
    origin.start_process()
router = network.start_router("edge", [near])
wait_until_ready(*origins, router)
source = network.create_source(100)
require_success(network.publish_file(source, FIRST_NAME, origins))
for job_index in range(0 if IS_CONTROL else 3):
    threading.Thread(target=publish_files, args=(job_index,), daemon=True).start()
time.sleep(1)
listing = run_rankcast(
    network.binary, "list", "/cilverne", "--via", router, "--trust", "keys/publisher.pub", "--timeout", 20
)
report_result(
    listing.exit_code == 0 and FIRST_NAME in str(listing.result),
    f"expected exit 0 with {FIRST_NAME}, got {listing.format_outcome()}",
)
