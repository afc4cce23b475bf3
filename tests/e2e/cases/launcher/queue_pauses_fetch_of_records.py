"""A fetch that needs only a record waits in its Queue for the end of another title's download.

Promise (docs/library.md, Several titles): "A fetch that needs only records gets 100 kbit/s beside the limit".
Trigger: during a download, the launcher checks another title for an update with Mode::kResolve, in the same
Queue.
Expected: the check succeeds within its deadline of 5 s. CONTROL=1 ends the download first.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os

from client_library import MODE_RESOLVE, OK
from harness import NAME, report_result, require_condition, wait_until
from launcher_support import LauncherFetch, Queue
from tree_network import NAME_PREFIX, TreeNetwork

trees = TreeNetwork()
trees.network.publish_content(20_000_000, trees.origins)
trees.publish_tree("1.0", {"game": b"1.0"})
trees.set_channel("stable", "1.0")
queue = Queue(4e6)
with LauncherFetch(NAME, [trees.router], "patch", queue=queue) as download:
    require_condition(wait_until(download.get_downloaded_bytes, 10), "the download has not started")
    if os.environ.get("CONTROL") == "1":
        download.destroy_fetch()
    with LauncherFetch(
        f"{NAME_PREFIX}/stable", [trees.router], queue=queue, mode=MODE_RESOLVE, deadline_s=5
    ) as check:
        report_result(check.wait_for_outcome() == OK, f"the check has ended with {check.format_outcome()}")
