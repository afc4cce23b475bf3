"""Detects this fault: with the trust file that `keygen` writes, one faulty router makes a published name
"not found".

Expected: `fetch` and `list` exit 3, because no origin of the console's network has denied the name.
CONTROL=1 appends the output of `export-key` to the console's trust file.
"""

import subprocess
from pathlib import Path

from harness import NAME, NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, Daemon, create_network, report_result
from operations import IS_CONTROL, wait_until_ready

network = create_network()
origins = network.start_origins(2)
wait_until_ready(*origins)
network.publish_content(100_000, origins)

network.generate_keys("staging")
settings = {"network-key": "staging/network.key"}
staging_origins = [
    Daemon(
        network,
        "origin",
        f"staging{index}",
        {**settings, "store": f"staging{index}/store", "origin-count": 2},
    )
    for index in range(2)
]
for origin in staging_origins:
    origin.settings["peer"] = [peer.address for peer in staging_origins]
    origin.start_process()
router = network.start_router("edge", staging_origins, settings)
wait_until_ready(*staging_origins, router)

if IS_CONTROL:
    with Path("keys/publisher.pub").open("ab") as file:
        file.write(subprocess.check_output([network.binary, "export-key", *NETWORK_KEY_ARGUMENTS]))
fetch = network.fetch_name(NAME, [router], timeout_s=3)
listing = network.run_command("list", [router], TRUST_ARGUMENTS, timeout_s=3)
report_result(
    fetch.exit_code == listing.exit_code == 3,
    f"fetch: {fetch.format_outcome()}; list: exit {listing.exit_code}, {listing.result}",
)
