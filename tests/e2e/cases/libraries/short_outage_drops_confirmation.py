"""Detects this fault: after a router pause of 0.8 s during its download, a fetch reports that the origins
have not confirmed it.

Expected: confirmed_by_origins is false only "if too few origins were reachable" (docs/cli.md). CONTROL=1
omits the pause.
"""

import signal
import time

from harness import NAME, create_network, report_result, require_success
from operations import IS_CONTROL, wait_until_ready

FETCH_COUNT = 3


def run_interrupted_fetch():
    fetch = network.start_fetch(NAME, [link])
    time.sleep(1)
    if not IS_CONTROL:
        router.process.send_signal(signal.SIGSTOP)
        time.sleep(0.8)
        router.process.send_signal(signal.SIGCONT)
    return require_success(fetch.wait_for_exit())


network = create_network()
origins = network.start_origins(2)
router = network.start_router("router", origins)
network.publish_content(8_000_000, origins)
wait_until_ready(router)
link = network.add_link(router, 20, 20)
confirmations = [run_interrupted_fetch().result["confirmed_by_origins"] for _ in range(FETCH_COUNT)]
report_result(all(confirmations), f"expected confirmed_by_origins in each fetch, got {confirmations}")
