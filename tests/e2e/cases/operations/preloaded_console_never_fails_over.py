"""Detects this fault: a `fetch --preload --wait` that has finished its download does not fail over to the
next router of its path, and misses the release.

Trigger: during the wait, the first of two routers fails. FAULT=kill (default) sends it SIGKILL, FAULT=pause
sends it SIGSTOP, and FAULT=isolate cuts its links to the origins.
Expected: the fetch installs the version through the second router. CONTROL=1 omits --preload.
"""

import os
import signal
import time

from harness import report_result, require_condition
from operations import start_fetch, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

FAULT = os.environ.get("FAULT", "kill")

studio = Studio(2)
network = studio.network
uplinks = [network.add_link(origin, 100, 2) for origin in studio.origins]
failing_router = network.start_router("failing", uplinks)
wait_until_ready(*studio.origins, studio.router, failing_router)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
arguments = ["--wait"] if IS_CONTROL else ["--wait", "--preload"]
path = f"{failing_router},{studio.router}"
fetch = start_fetch(network.binary, [path], get_name("2.0"), "output", *arguments, timeout_s=8)
time.sleep(2)
require_condition(fetch.process.poll() is None, "the fetch ended before the fault")
if FAULT == "isolate":
    for uplink in uplinks:
        uplink.kill_process()
else:
    failing_router.process.send_signal(signal.SIGKILL if FAULT == "kill" else signal.SIGSTOP)
time.sleep(3)
studio.require_command("release", get_name("2.0"))
fetch.wait_for_exit(15)
report_result(fetch.exit_code == 0, f"expected fetch exit 0, got {fetch.format_outcome()[:200]}")
