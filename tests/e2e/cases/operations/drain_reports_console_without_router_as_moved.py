"""Detects this fault: detects this fault: `drain` exits 0 although a console has no other working router,
and still needs the draining one.

Expected: `drain` exits 3, as it does for any console without another router. CONTROL=1 lists both routers
in one path.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, report_result, require_condition
from operations import run_rankcast, start_fetch, stop_daemon, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
other_router = network.start_router("other", studio.origins)
wait_until_ready(*studio.origins, studio.router, other_router)
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
paths = [f"{studio.router},{other_router}"] if IS_CONTROL else [studio.router, other_router]
fetch = start_fetch(network.binary, paths, get_name("2.0"), "output", "--wait", timeout_s=60)
time.sleep(2)
stop_daemon(other_router)
time.sleep(3)
drain = run_rankcast(
    network.binary, "drain", "--router", studio.router, *NETWORK_KEY_ARGUMENTS, "--timeout", 10
)
require_condition(fetch.process.poll() is None, "the console has ended its wait")
report_result(
    drain.exit_code == 3, f"expected exit 3, got exit {drain.exit_code} after {drain.elapsed_s:.1f} s"
)
