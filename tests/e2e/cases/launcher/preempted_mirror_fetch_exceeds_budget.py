"""Each pause of a fetch from a mirror puts bytes on a metered link that its budget does not count.

A mirror's path counts only the bytes that libcurl has delivered, and closes its eight connections at a pause.
What is in flight, in the link's queue or in the sockets' buffers then is never charged.

Promise (include/rankcast/fetch.hpp, Path): "The path is closed before its IP bytes, in both directions,
exceed this value".
Trigger: the launcher swaps the priorities of two fetches of one Queue every 1.5 s, on a link of 50 Mbit/s and
60 ms.
Expected: the launcher's interface carries at most the budget of 30 MB. CONTROL=1 keeps the priorities.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import time

from harness import create_network, report_result, require_condition, require_success, wait_until
from launcher_support import (
    PATH_BUDGET_EXHAUSTED,
    LauncherFetch,
    MeteredLink,
    Queue,
    export_mirror,
    remove_proxy_variables,
    start_mirror_server,
)

BUDGET_BYTES = 30_000_000
NAMES = ["/cilverne/starfall/1.0", "/cilverne/moonfall/1.0"]

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
for name in NAMES:
    require_success(network.publish_file(network.create_source(50_000_000), name, origins))
export_mirror(network, origins)
link = MeteredLink(mbps=50, rtt_ms=60, buffer_ms=100)
path = f"{start_mirror_server(network, link.SERVER_HOST)},budget={BUDGET_BYTES},label=hotspot"
link.enter_client_namespace()

queue, start_bytes, change_count = Queue(), link.get_ip_bytes(), 0
fetches = [
    LauncherFetch(name, [path], f"title{index}", queue=queue, timeout_s=60)
    for index, name in enumerate(NAMES)
]
for _ in range(40):
    if wait_until(
        lambda: any(fetch.get_path_progress()["state"] == PATH_BUDGET_EXHAUSTED for fetch in fetches), 1.5
    ):
        break
    if os.environ.get("CONTROL") != "1":
        change_count += 1
        fetches[change_count % 2].set_priority(change_count)
else:
    require_condition(False, "the budget is not exhausted after 60 s")
time.sleep(1)
used_bytes = link.get_ip_bytes() - start_bytes
report_result(
    used_bytes <= BUDGET_BYTES,
    (
        f"the link has carried {used_bytes / 1e6:.1f} MB for a budget of {BUDGET_BYTES / 1e6:.0f} MB, "
        f"with {change_count} changes of the order"
    ),
)
