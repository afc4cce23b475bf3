"""Detects this fault: under a memory limit, a router with the documented disk cache exits 2 instead of
using a smaller cache.

Expected: the router starts, as it keeps running if the same limit is set after its start. CONTROL=1 sets
the limit after the start.
"""

import os
import resource
import time

from harness import NAME, create_network, report_result

LIMITS = (2 << 30, resource.RLIM_INFINITY)
IS_CONTROL = os.environ.get("CONTROL") == "1"

network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
router = network.add_router("edge", origins, {"disk-cache": "edge/cache", "disk-cache-size": "500GB"})
original_limits = resource.getrlimit(resource.RLIMIT_AS)
if not IS_CONTROL:
    resource.setrlimit(resource.RLIMIT_AS, LIMITS)
try:
    router.start_process()
except ChildProcessError as error:
    print(error)
    report_result(False, f"expected a start with a smaller cache, got exit {router.process.wait()}")
resource.setrlimit(resource.RLIMIT_AS, original_limits)
resource.prlimit(router.process.pid, resource.RLIMIT_AS, LIMITS)
time.sleep(2)
fetch = network.fetch_name(NAME, [router])
print(router.log_path.read_text())
report_result(fetch.sha256 == publish.sha256, f"expected the content, got {fetch.format_outcome()}")
