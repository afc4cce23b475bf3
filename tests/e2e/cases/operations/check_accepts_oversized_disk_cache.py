"""Detects this fault: `router --check` and a reload accept a configuration with which the router cannot
start.

Expected: `--check` and the start agree. With CONTROL=1, disk-cache-size is 100GB.
"""

import subprocess

from harness import create_network, report_result
from operations import IS_CONTROL

network = create_network()
router = network.add_router(
    "edge",
    [],
    {
        "cache-size": "512MiB",
        "disk-cache": "edge/cache",
        "disk-cache-size": "100GB" if IS_CONTROL else "500GB",
    },
)
router.write_config()
arguments = [network.binary, "router", "--config", router.config_path]
check_exit_code = subprocess.run([*arguments, "--check"], capture_output=True).returncode
try:
    start = subprocess.run(arguments, capture_output=True, text=True, timeout=3)
    start_exit_code, message = start.returncode, start.stderr.strip().splitlines()[-1]
except subprocess.TimeoutExpired:
    start_exit_code, message = 0, "it runs"
report_result(
    check_exit_code == start_exit_code,
    f"--check exited {check_exit_code}, and the start {start_exit_code} ({message})",
)
