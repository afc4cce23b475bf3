"""A launcher that lacks descriptors at its first request to a mirror cannot use any mirror until it restarts.

The library keeps the result of its first dlopen of libcurl, also if that has failed with a transient error.

Promise (docs/library.md, Errors): a fetch without another path uses the mirror, and after kUnavailable the
launcher can "start the same fetch later".
Trigger: the launcher is at its limit of descriptors for 1 s, during which a queued fetch from a mirror gets
its turn.
Expected: a new fetch succeeds once descriptors are free. CONTROL=1 leaves the limit unchanged.
"""

import os
import resource
import time

from client_library import MODE_MEMORY, OK
from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import LauncherFetch, Queue, export_mirror, remove_proxy_variables, start_mirror_server

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
network.publish_content(1_000_000, origins)
export_mirror(network, origins)
url = start_mirror_server(network)

queue, limits = Queue(), resource.getrlimit(resource.RLIMIT_NOFILE)
with LauncherFetch(NAME, [], queue=queue, mode=MODE_MEMORY) as other_fetch, \
        LauncherFetch(NAME, [url], queue=queue, mode=MODE_MEMORY) as first_fetch:
    require_condition(wait_until(first_fetch.is_queued, 5), "the fetch is not queued")
    if os.environ.get("CONTROL") != "1":
        resource.setrlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
    first_fetch.set_priority(1)
    time.sleep(1)
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
with LauncherFetch(NAME, [url], mode=MODE_MEMORY, timeout_s=5) as fetch:
    report_result(fetch.wait_for_outcome() == OK, f"the new fetch has ended with {fetch.format_outcome()}")
