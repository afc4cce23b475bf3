"""Detects this fault: while a router's cache disk does not respond, fetches through that router time out,
although its origins are up.

Expected: the fetch exits 0, from the origins. CONTROL=1 does not stop the disk.
"""

import signal
import subprocess
import urllib.request
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from crowd import IS_CONTROL

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(40_000_000, origins)
for directory in ("backing", "disk"):
    Path(directory).mkdir()
file_system = subprocess.Popen(["bindfs", "-f", "backing", "disk"])
require_condition(wait_until(Path("disk").is_mount, 5), "bindfs did not mount the disk")
router = network.start_router(
    "edge", origins, {"cache-size": "16MiB", "disk-cache": "disk", "disk-cache-size": "1GiB"}
)
require_success(network.fetch_name(NAME, [router], arguments=["--rate-limit", "200Mbit/s"]))
if not IS_CONTROL:
    file_system.send_signal(signal.SIGSTOP)
fetch = network.fetch_name(NAME, [router], timeout_s=30)
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
try:
    print("/readyz:", opener.open(f"http://{router}/readyz", timeout=5).status)
except OSError as error:
    print("/readyz:", error)
file_system.send_signal(signal.SIGCONT)
report_result(fetch.sha256 == publish.sha256, f"expected exit 0, got {fetch.format_outcome()}")
