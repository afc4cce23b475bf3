"""After a short router outage, a fetch of at most 8 generations stays on a slow mirror until its end.

Promise (docs/mirrors.md): the mirror supplies the data only until a router delivers again.
Trigger: the router is paused at the start of a fetch of 2 MB, and resumes once the mirror has 8 requests
for data.
Expected: the router supplies most of the bytes. CONTROL=1 fetches 8 MB, so that the mirror cannot have all
requests.
"""

import signal

from connectors import MirrorServer
from harness import report_result, require_success, require_trigger, wait_until
from platform_support import IS_CONTROL, OUTPUT, VERSION_NAME, MirroredFile

size_bytes = 8_000_000 if IS_CONTROL else 2_000_000
studio = MirroredFile(size_bytes)
server = MirrorServer(bytes_per_second=50_000)
studio.router.process.send_signal(signal.SIGSTOP)
fetch = studio.start_fetch(VERSION_NAME, [studio.router, server], OUTPUT, timeout_s=60)
require_trigger(wait_until(lambda: sum(path.endswith("/0") for path in server.requested_paths) >= 8, 60),
                "the mirror has fewer than 8 requests for data")
studio.router.process.send_signal(signal.SIGCONT)
mirror_bytes = require_success(fetch.wait_for_exit()).result["mirror_bytes"]
report_result(mirror_bytes < size_bytes / 2,
              f"the mirror has supplied {mirror_bytes} of {size_bytes} bytes, {fetch.format_outcome()}")
