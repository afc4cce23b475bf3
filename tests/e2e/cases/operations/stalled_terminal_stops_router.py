"""Detects this fault: a router whose stderr is a terminal that nobody reads stops
serving, and ignores SIGTERM.

Expected: "A daemon drops its log lines while stderr is full". CONTROL=1 keeps reading the terminal.
"""

import os
import pty
import signal
import subprocess
import threading
import time

from harness import NAME, create_network, report_result, require_success, wait_until
from operations import IS_CONTROL


def read_terminal():
    while os.read(master_descriptor, 4096):
        pass


network = create_network()
origins = network.start_origins(2)
publish = network.publish_content(1_000_000, origins)
router = network.add_router("edge", origins)
router.write_config()
master_descriptor, terminal_descriptor = pty.openpty()
router.process = subprocess.Popen(
    [network.binary, "router", "--config", router.config_path],
    stdout=subprocess.DEVNULL,
    stderr=terminal_descriptor,
)
require_success(network.fetch_name(NAME, [router]))
if IS_CONTROL:
    threading.Thread(target=read_terminal, daemon=True).start()
for _ in range(3000):
    router.process.send_signal(signal.SIGHUP)
    time.sleep(0.004)
origins[0].restart_process()
time.sleep(2)
fetch = network.fetch_name(NAME, [router], timeout_s=4)
router.process.terminate()
has_exited = wait_until(lambda: router.process.poll() is not None, 4)
report_result(
    fetch.sha256 == publish.sha256 and has_exited,
    f"expected exit 0 of the fetch, got {fetch.exit_code}; exit on SIGTERM: {has_exited}",
)
