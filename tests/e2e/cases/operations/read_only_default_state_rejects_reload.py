"""Detects this fault: a router refuses every reload once the volume of its default state directory is
read-only.

Expected: SIGHUP applies `trust` (docs/deployment.md, Signals), and a fetch of the removed key's name
fails. CONTROL=1 names the same directory with state-directory.
"""

import os
import time
from pathlib import Path

from harness import NAME, create_network, mount_tmpfs, report_result, require_success, run_tool
from operations import IS_CONTROL, assign_identity, wait_until_ready

network = create_network()
home = Path("home").absolute()
home.mkdir()
mount_tmpfs(home, 1 << 20)
os.environ["HOME"] = str(home)
for variable_name in ("XDG_STATE_HOME", "STATE_DIRECTORY"):
    os.environ.pop(variable_name, None)
origins = network.start_origins(2)
network.publish_content(100_000, origins)
router = network.add_router(
    "router", origins, {"state-directory": f"{home}/.local/state/rankcast-router"} if IS_CONTROL else {}
)
assign_identity(network.binary, router)
router.start_process()
wait_until_ready(router)
require_success(network.fetch_name(NAME, [router]))

run_tool(f"mount --no-mtab -o remount,ro {home}")
network.generate_keys("new-keys")
router.reload_trust(["new-keys"])
time.sleep(2)
fetch = network.fetch_name(NAME, [router], timeout_s=3)
errors = [line for line in router.log_path.read_text().splitlines() if "reload failed" in line]
report_result(
    fetch.exit_code != 0 and not errors,
    f"a fetch of the removed key's name exited {fetch.exit_code}; reload errors: {errors}",
)
