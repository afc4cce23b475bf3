"""Detects this fault: an origin that has got its own identity by a reload still voids proofs of "not found".

Trigger: two origins share one identity, as release 968c958 allowed. The operator follows the upgrade note,
"Give each origin its own identity", by a reload of the second one. Its proofs still have its earlier
credential, which takes the name of the first origin, so that the client discards that origin's answer.

Expected: a fetch of an unknown name exits 4 through each origin. With CONTROL=1, the origin restarts instead.
"""

import time

from harness import create_network, report_result
from operations import (
    IS_CONTROL,
    assign_identity,
    enroll_node,
    reload_daemon,
    restart_daemon,
    run_fetch,
    wait_until_ready,
)

network = create_network()
origins = network.add_origins(2)
shared_identity = enroll_node(network.binary, "origin", "origin")
for origin in origins:
    del origin.settings["network-key"]
    origin.settings.update({"identity": shared_identity, "peer": [peer.address for peer in origins]})
    origin.start_process()
wait_until_ready(*origins)
network.publish_content(1000, origins)

assign_identity(network.binary, origins[1], name="origin-2")
(restart_daemon if IS_CONTROL else reload_daemon)(origins[1])
time.sleep(2)
wait_until_ready(*origins)
fetches = [run_fetch(network.binary, [origin], "/unknown", "output", timeout_s=3) for origin in origins]
report_result(
    all(fetch.exit_code == 4 for fetch in fetches),
    f"expected exit 4 twice, got {' and '.join(fetch.format_outcome() for fetch in fetches)}",
)
