"""Detects this fault: detects this fault: a `backup` path downloads at its full rate while a draining
router still delivers.

Expected: the backup path receives nothing, because another path delivers. CONTROL=1 omits the drain.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, start_fetch, start_rankcast, stop_daemon, wait_until_ready

network = create_network()
origins = network.start_origins(2)
wired, wireless, metered = (network.start_router(label, origins) for label in ("wired", "wireless", "lte"))
wait_until_ready(*origins, wired, wireless, metered)
network.publish_content(30_000_000, origins)
stop_daemon(wireless)
paths = [network.add_link(wired, 30, 20), wireless, f"{network.add_link(metered, 30, 60)},backup"]
fetch = start_fetch(network.binary, paths, NAME, "output", timeout_s=20)
time.sleep(2)
if not IS_CONTROL:
    start_rankcast(network.binary, "drain", "--router", wired, *NETWORK_KEY_ARGUMENTS, "--timeout", 30)
byte_counts = [path["bytes_received"] for path in require_success(fetch.wait_for_exit(25)).result["paths"]]
report_result(
    byte_counts[2] < 1_000_000,
    f"the backup path received {byte_counts[2]} bytes, and the draining one {byte_counts[0]}",
)
