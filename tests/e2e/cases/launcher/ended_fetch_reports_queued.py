"""A fetch that has ended while it was queued reports is_queued for ever.

Promise (include/rankcast/fetch.hpp): is_queued means that "its Queue has paused the fetch for another one".
Trigger: the launcher cancels a queued fetch, and reads its state after the outcome.
Expected: is_queued is false. CONTROL=1 cancels the fetch that downloads instead.
"""

import os

from client_library import CANCELLED
from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import LauncherFetch, Queue

network = create_network()
origins = network.start_origins(2)
network.publish_content(20_000_000, origins)
queue = Queue(4e6)
active_fetch, queued_fetch = (
    LauncherFetch(NAME, [origins[0]], output, queue=queue) for output in ("first", "second")
)
require_condition(wait_until(queued_fetch.is_queued, 5), "the second fetch is not queued")
fetch = active_fetch if os.environ.get("CONTROL") == "1" else queued_fetch
fetch.cancel_transfer()
require_condition(fetch.wait_for_outcome() == CANCELLED, f"the fetch has ended with {fetch.format_outcome()}")
report_result(not fetch.is_queued(), f"is_queued is {fetch.is_queued()} after the outcome")
