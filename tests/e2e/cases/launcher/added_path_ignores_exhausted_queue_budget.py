"""A path that is added to a running fetch downloads for up to 100 ms although the budget of its label is
exhausted.

The path starts without traffic, and is charged with that of the Queue only at the next progress interval.

Promise (include/rankcast/fetch.hpp, Path and Queue): the fetches of a Queue have one budget per label, and
the path "is closed before its IP bytes, in both directions, exceed this value".
Trigger: the budget is exhausted, and the launcher removes and adds the path ten times, as at each
reconnection of a hotspot.
Expected: the launcher's interface carries at most the budget of 5 MB. CONTROL=1 pauses the fetch around each
change.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import PATH_BUDGET_EXHAUSTED, LauncherFetch, MeteredLink, Queue

BUDGET_BYTES = 5_000_000
IS_CONTROL = os.environ.get("CONTROL") == "1"

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}"})
network.publish_content(30_000_000, origins)
link = MeteredLink(mbps=50, rtt_ms=10, buffer_ms=50)
path = f"{link.SERVER_HOST}:{router.port},pinned,budget={BUDGET_BYTES},label=hotspot"
link.enter_client_namespace()

start_bytes = link.get_ip_bytes()
with LauncherFetch(NAME, [path], "patch", queue=Queue(), timeout_s=60) as fetch:
    require_condition(wait_until(lambda: fetch.get_path_progress()["state"] == PATH_BUDGET_EXHAUSTED, 20),
                      "the budget is not exhausted after 20 s")
    for index in range(10):
        if IS_CONTROL:
            fetch.pause_transfer()
        fetch.remove_path(index)
        fetch.add_path(path)
        if IS_CONTROL:
            fetch.resume_transfer()
        time.sleep(0.33)
used_bytes = link.get_ip_bytes() - start_bytes
report_result(used_bytes <= BUDGET_BYTES,
              f"the link has carried {used_bytes / 1e6:.2f} MB for a budget of {BUDGET_BYTES / 1e6:.0f} MB")
