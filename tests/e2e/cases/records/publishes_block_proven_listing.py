"""Detects this fault: with the trust file of `keygen`, `list` exits 3 while other
names are being published.

Expected: each `list` exits 0, as all nodes are up and honest. CONTROL=1 removes the network's public key
from the trust file of the client.
"""

import itertools
import threading
import time
from pathlib import Path

from harness import create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, wait_until_ready

network = create_network()
origins = network.start_origins(3)
router = network.start_router("edge", [network.add_link(origin, 100, 300) for origin in origins])
wait_until_ready(*origins, router)
source = network.create_source(100)


def publish_files(job_index):
    for index in itertools.count():
        require_success(network.publish_file(source, f"/cilverne/assets/{job_index}-{index}", origins))


trust_text = Path("keys/publisher.pub").read_text()
Path("client.pub").write_text(trust_text.split("-----BEGIN RANKCAST")[0] if IS_CONTROL else trust_text)
for job_index in range(3):
    threading.Thread(target=publish_files, args=(job_index,), daemon=True).start()
time.sleep(1)
listings = [
    run_rankcast(
        network.binary, "list", "/cilverne", "--via", router, "--trust", "client.pub", "--timeout", 5
    )
    for _ in range(3)
]
report_result(
    all(listing.exit_code == 0 for listing in listings),
    ", ".join(f"exit {item.exit_code} after {item.elapsed_s:.1f} s" for item in listings),
)
