"""Detects this fault: consoles with two paths reopen a draining router while they wait at the other one.

Promise: docs/cli.md, drain, and docs/discovery.md, Draining a router: "its clients move to other routers
within seconds".
Trigger: 24 consoles fetch 200 MB over two paths, each to a router whose port is full. One router is drained.
Expected: `drain` exits 0, and the router has no client 5 s later. With CONTROL=1, the other router has no
egress limit, so it makes no console wait.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowds import Crowd, get_rollout
from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_condition
from operations import IS_CONTROL, run_rankcast, wait_until_ready

PORT_SETTINGS = {"egress-limit": "40Mbit/s"}

network = create_network()
origins = network.start_origins(2)
drained = network.start_router("drained", origins, PORT_SETTINGS)
other = network.start_router("other", origins, {} if IS_CONTROL else PORT_SETTINGS)
wait_until_ready(*origins, drained, other)
network.publish_content(200_000_000, origins)
crowd = Crowd(network)
for _ in range(24):
    crowd.start_console(NAME, [drained, other], "--rate-limit", "10Mbit/s")
if not IS_CONTROL:
    crowd.require_waiting_consoles(8)
time.sleep(5)
drain = run_rankcast(network.binary, "drain", "--router", drained, *NETWORK_KEY_ARGUMENTS, "--timeout", 20)
time.sleep(5)
(status,) = (router for router in get_rollout(network, NAME, other)["routers"] if router["is_draining"])
require_condition(len(crowd.list_running_consoles()) == 24, "a fetch has ended during the drain")
report_result(drain.exit_code == 0 and status["client_faces"] == 0,
              f"drain: exit {drain.exit_code} after {drain.elapsed_s:.1f} s; 5 s later, the router has "
              f"{status['client_faces']} clients and sends {status['egress_bps'] / 1e6:.0f} Mbit/s")
