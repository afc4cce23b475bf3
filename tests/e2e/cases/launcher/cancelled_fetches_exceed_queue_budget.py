"""The Data packets in flight at the cancellation of a fetch are not charged to the budget of its Queue.

The fetch reports its traffic and closes its socket at once. Up to a bandwidth-delay product then still
crosses the link.

Promise (include/rankcast/fetch.hpp, Path and Queue): the fetches of a Queue have one budget per label, and
the path "is closed before its IP bytes, in both directions, exceed this value".
Trigger: the launcher cancels and restarts its fetch from a router every 1.5 s, on a link of 50 Mbit/s and 60
ms.
Expected: the launcher's interface carries at most the budget of 30 MB. CONTROL=1 pauses and resumes it
instead.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import PATH_BUDGET_EXHAUSTED, LauncherFetch, MeteredLink, Queue

BUDGET_BYTES = 30_000_000

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}"})
network.publish_content(50_000_000, origins)
link = MeteredLink(mbps=50, rtt_ms=60, buffer_ms=100)
path = f"{link.SERVER_HOST}:{router.port},pinned,budget={BUDGET_BYTES},label=hotspot"
link.enter_client_namespace()

queue, start_bytes = Queue(), link.get_ip_bytes()
fetch = LauncherFetch(NAME, [path], "patch", queue=queue, timeout_s=60)
for interruption_count in range(40):
    if wait_until(lambda: fetch.get_path_progress()["state"] == PATH_BUDGET_EXHAUSTED, 1.5):
        break
    if os.environ.get("CONTROL") == "1":
        fetch.pause_transfer()
        time.sleep(0.3)
        fetch.resume_transfer()
    else:
        fetch.destroy_fetch()
        time.sleep(0.3)
        fetch = LauncherFetch(NAME, [path], "patch", queue=queue, timeout_s=60)
else:
    require_condition(False, "the budget is not exhausted after 60 s")
time.sleep(1)
used_bytes = link.get_ip_bytes() - start_bytes
report_result(used_bytes <= BUDGET_BYTES,
              f"the link has carried {used_bytes / 1e6:.2f} MB for a budget of {BUDGET_BYTES / 1e6:.0f} MB, "
              f"with {interruption_count} interruptions")
