"""Detects this fault: consoles that wait for a release or a channel do not leave a draining router for
the next in their list.

Expected: `drain` exits 0, because "a client that waits for a release moves at once". CONTROL=1 also gives
the routers public addresses, so that the draining one can refer to the other.
"""

import os
import time

from harness import NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, report_result, require_condition
from operations import run_rankcast, start_fetch, start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, generate_bytes, get_name

studio = Studio(2)
network = studio.network
settings = {"public-address": "127.0.0.1:{port}"} if IS_CONTROL else {}
routers = [network.start_router(f"edge{index}", studio.origins, settings) for index in range(2)]
wait_until_ready(*studio.origins, *routers)
studio.publish_tree("1.9", {"game": generate_bytes(1)})
studio.publish_tree("2.0", {"game": generate_bytes(2)}, "--embargo")
studio.require_command("channel", "set", get_name("stable"), get_name("1.9"))
path = f"{routers[0]},{routers[1]}"
consoles = [
    start_fetch(network.binary, [path], get_name("2.0"), "output", "--wait"),
    start_rankcast(network.binary, "channel", "wait", get_name("stable"), "--via", path, *TRUST_ARGUMENTS),
]
time.sleep(3)
drain = run_rankcast(
    network.binary,
    "drain",
    "--router",
    routers[0],
    *NETWORK_KEY_ARGUMENTS,
    "--timeout",
    os.environ.get("DRAIN_TIMEOUT_S", 12),
)
require_condition(all(console.process.poll() is None for console in consoles), "a console has ended its wait")
report_result(
    drain.exit_code == 0,
    (
        f"drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s; "
        f"{' '.join(drain.stderr.partition('error:')[2].split())}"
    ),
)
