"""Detects this fault: `publish --embargo` gives the release key and the build to an origin that was
revoked long before.

Expected: the revoked origin has no release key. CONTROL=1 makes the revoked origin the more distant one.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    assign_identity,
    enroll_node,
    run_rankcast,
    run_studio_command,
    wait_until_ready,
)
from studio import generate_bytes, get_name, write_tree

DISTANT_RTT_MS = 80

network = create_network()
origins = network.add_origins(3)
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins]
    assign_identity(network.binary, origin)
    origin.start_process()
wait_until_ready(*origins)
revoked_origin, *remaining_origins = origins
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        revoked_origin.label,
        *NETWORK_KEY_ARGUMENTS,
        *(f"--origin={origin}" for origin in remaining_origins),
    )
)
time.sleep(1)

addresses = [
    network.add_link(origin, 1000, DISTANT_RTT_MS) if (origin is revoked_origin) == IS_CONTROL else origin
    for origin in origins
]
source = write_tree("source", {"game": generate_bytes(1, 1_000_000)})
publish = require_success(
    run_studio_command(
        network.binary,
        addresses,
        "publish",
        source,
        get_name("2.0"),
        "--embargo",
        credentials=("--identity", enroll_node(network.binary, "release", "publisher")),
    )
)
time.sleep(1)
key_count = len(list(revoked_origin.store.glob("records/*.key")))
size_bytes = sum(path.stat().st_size for path in revoked_origin.store.glob("content/*.data"))
report_result(
    key_count == 0,
    (
        f"the revoked origin has {key_count} release keys and {size_bytes} of "
        f"{publish.result['stored_bytes']} bytes of the build"
    ),
)
