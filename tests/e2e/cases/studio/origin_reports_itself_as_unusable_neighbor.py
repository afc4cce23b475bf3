"""Promise: docs/monitoring.md. The dashboard works on real output, and "a node may name itself" as a peer
(docs/cli.md).

Trigger: each origin lists all origins in `peer`, itself included, as deploy/config/origin.toml does.

Expected: the panel "Unusable neighbors", `sum(1 - rankcast_neighbor_usable)`, is 0 on a healthy origin. With
CONTROL=1, each origin lists only the other.
"""

import time


from harness import create_network, report_result, require_condition
from operations import IS_CONTROL, assign_identity, get_admin_response, wait_until_ready

network = create_network()
origins = network.add_origins(2)
for origin in origins:
    assign_identity(network.binary, origin)
    origin.settings["peer"] = [peer.address for peer in origins if peer is not origin or not IS_CONTROL]
    origin.start_process()
wait_until_ready(*origins)
time.sleep(3)

lines = [
    line for line in get_admin_response(origins[0], "/metrics")[1].splitlines()
    if line.startswith("rankcast_neighbor_usable")
]
require_condition(lines, "the origin exports no rankcast_neighbor_usable")
report_result(all(float(line.split()[-1]) == 1 for line in lines), f"{origins[0].label} exports {lines}")
