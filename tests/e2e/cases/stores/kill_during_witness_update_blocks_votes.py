"""Detects this fault: detects this fault: a kill between the removal and the creation of the witness link
loses the witness.

Expected: the restarted origin votes again, so a publish exits 0. With CONTROL=1, the origin is killed on
entry to fsync(). The case needs strace.
"""

import subprocess
import time

from harness import NAME, create_network, report_result, require_condition, run_tool, wait_until
from operations import stop_daemon
from origin_support import IS_CONTROL, start_mesh, wait_until_current

network = create_network()
run_tool("mount --no-mtab -t tmpfs tmpfs /dev/shm")
origins = killed, running, stopped = network.add_origins(3)
start_mesh(origins)
network.publish_content(1000, origins)
time.sleep(1)
stop_daemon(stopped)
system_calls = "fsync,fdatasync" if IS_CONTROL else "?symlink,symlinkat"
tracer = subprocess.Popen(
    [
        "strace",
        "-f",
        "-o",
        "trace",
        "-p",
        str(killed.process.pid),
        "-e",
        f"trace={system_calls}",
        "-e",
        f"inject={system_calls}:signal=KILL",
    ],
    stderr=subprocess.PIPE,
)
require_condition(b"attached" in tracer.stderr.readline(), "strace did not attach")
network.publish_file(network.create_source(1000), f"{NAME}-2", origins[:2], timeout_s=2)
require_condition(wait_until(lambda: killed.process.poll() is not None, 3), "the origin was not killed")
killed.restart_process()
wait_until_current([killed], 8)
publish = network.publish_file(network.create_source(1000), f"{NAME}-3", origins[:2], timeout_s=4)
report_result(publish.exit_code == 0, f"expected publish exit 0, got {publish.format_outcome()}")
