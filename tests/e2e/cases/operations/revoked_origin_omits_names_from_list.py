"""Detects this fault: a console that reaches only a revoked origin accepts its empty list of names.

The origin restarts with an empty store.

Expected: `list` does not exit 0 without the published name. CONTROL=1 gives the machine an identity of
another network.
"""

import subprocess
import time
from pathlib import Path

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result
from harness import require_condition, require_success
from operations import IS_CONTROL, assign_identity, replace_disk, run_rankcast, wait_until_ready

network = create_network()
origins = network.add_origins(3)
for origin in origins:
    origin.settings["peer"] = [peer.address for peer in origins]
    assign_identity(network.binary, origin)
    origin.start_process()
revoked_origin, *remaining_origins = origins
router = network.start_router("edge", remaining_origins)
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)
require_success(
    run_rankcast(
        network.binary,
        "revoke",
        revoked_origin.label,
        *NETWORK_KEY_ARGUMENTS,
        *(f"--origin={origin}" for origin in remaining_origins),
    )
)
Path("network.pub").write_bytes(
    subprocess.check_output([network.binary, "export-key", *NETWORK_KEY_ARGUMENTS])
)
proof_arguments = ["--trust", "network.pub"]
require_success(network.fetch_name(NAME, [router], arguments=proof_arguments))

if IS_CONTROL:
    network.generate_keys("other")
    assign_identity(network.binary, revoked_origin, "other")
revoked_origin.settings.update({"origin-count": 1, "peer": []})
replace_disk(revoked_origin)
time.sleep(3)
listing = run_rankcast(network.binary, "list", "/", "--via", revoked_origin, *proof_arguments,
                       "--trust", "keys/publisher.pub", "--timeout", 4)
require_condition(listing.exit_code != 2, listing.format_outcome())
report_result(listing.exit_code != 0, f"list from the revoked origin: {listing.format_outcome()}")
