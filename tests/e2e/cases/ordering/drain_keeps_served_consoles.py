"""Detects this fault: consoles stay at a draining router while the region's other router orders its port.

Promise: docs/cli.md, drain, and docs/discovery.md, Draining a router: "its clients move to other routers
within seconds. A client without another router is served to its end".
Trigger: 24 consoles fetch 200 MB from two announced routers whose ports are full. One router is drained.
Expected: `drain` exits 0, because each console knows the other router. With CONTROL=1, the other router has
no egress limit, so it makes no console wait.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowds import Crowd
from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from operations import IS_CONTROL, run_rankcast, wait_until_ready

DRAIN_TIMEOUT_S = 20
DISCOVERY_SETTINGS = {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/8"]}
PORT_SETTINGS = {"egress-limit": "40Mbit/s"}

network = create_network()
origins = network.start_origins(2)
drained = network.start_router("drained", origins, {**DISCOVERY_SETTINGS, **PORT_SETTINGS})
other = network.start_router(
    "other", origins, {**DISCOVERY_SETTINGS, **({} if IS_CONTROL else PORT_SETTINGS)}
)
wait_until_ready(*origins, drained, other)
network.publish_content(200_000_000, origins)
time.sleep(2)
crowd = Crowd(network)
for index in range(24):
    crowd.start_console(NAME, [(drained, other)[index % 2]], "--rate-limit", "10Mbit/s")
if not IS_CONTROL:
    crowd.require_waiting_consoles(8)
time.sleep(5)
drain = run_rankcast(
    network.binary, "drain", "--router", drained, *NETWORK_KEY_ARGUMENTS, "--timeout", DRAIN_TIMEOUT_S
)
require_condition(len(crowd.list_running_consoles()) == 24, "a fetch has ended during the drain")
report_result(
    drain.exit_code == 0,
    (
        f"drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s; "
        f"{' '.join(drain.stderr.partition('error:')[2].split())}"
    ),
)
