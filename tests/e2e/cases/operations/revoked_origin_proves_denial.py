"""Detects this fault: a console that requires a proof accepts "not found" for a published name from one
revoked origin.

Expected: exit 3, because a majority of the 3 origins has not denied the name. CONTROL=1 gives that
machine an identity of another network.
"""

import subprocess
import time
from pathlib import Path

from harness import NAME, NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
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
fetch = network.fetch_name(NAME, [revoked_origin], arguments=proof_arguments, timeout_s=4)
report_result(fetch.exit_code != 4, f"fetch from the revoked origin: {fetch.format_outcome()}")
