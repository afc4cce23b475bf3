"""Detects this fault: a router whose log reader has stalled stops serving at its next log line, and then
ignores SIGTERM.

Expected: the router still serves its cached content, and exits on SIGTERM. CONTROL=1 leaves the pipe
empty.
"""

import os
import subprocess
import time

from harness import NAME, create_network, report_result, require_success, wait_until


def fill_pipe(write_descriptor):
    """Uses a second open file, so that the router's descriptor stays blocking."""
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(descriptor, b"x")
    except BlockingIOError:
        os.close(descriptor)


network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
router = network.add_router("edge", origins)
router.write_config()
read_descriptor, write_descriptor = os.pipe()
router.process = subprocess.Popen(
    [network.binary, "router", "--config", router.config_path],
    stdout=subprocess.DEVNULL,
    stderr=write_descriptor,
)
require_success(network.fetch_name(NAME, [router]))
time.sleep(1)

if os.environ.get("CONTROL") != "1":
    fill_pipe(write_descriptor)
origins[0].restart_process()
time.sleep(3)
fetch = network.fetch_name(NAME, [router], timeout_s=5)
router.process.terminate()
has_exited = wait_until(lambda: router.process.poll() is not None, 8)
report_result(
    fetch.sha256 == publish.sha256 and has_exited,
    f"expected exit 0 of the fetch, got {fetch.exit_code}; the router exits on SIGTERM: {has_exited}",
)
