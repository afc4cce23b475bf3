"""Promise: docs/entitlements.md, and docs/identities.md: `list` "accepts a page only if a read quorum of the
origins has signed that it omits no name". docs/deployment.md (Rotating keys) finds the names to sign again
with `list --json`.

Trigger: the operator runs `list --json` without a prefix, with both trust files and a valid token for the
whole restricted prefix.

Expected: the result has the restricted name, or the command fails, or it names the omitted prefix. With
CONTROL=1, the command lists the restricted prefix itself.
"""

import json
import subprocess
from pathlib import Path


from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, run_studio_command, wait_until_ready

PREFIX, NAME = "/cilverne/paid", "/cilverne/paid/starfall/1.0"
TRUST_FILES = ["keys/publisher.pub", "paid/publisher.pub"]

network = create_network()


def read_output(*arguments):
    return subprocess.check_output([network.binary, *arguments], text=True).strip()


read_output("keygen", "paid", "--restrict", PREFIX, *NETWORK_KEY_ARGUMENTS)
origins = network.start_origins(2, {"trust": TRUST_FILES})
wait_until_ready(*origins)
for name, key_directory in ((NAME, "paid"), ("/cilverne/demo/1.0", "keys")):
    require_success(
        run_studio_command(
            network.binary, origins, "publish", network.create_source(1000), name, key_directory=key_directory
        )
    )
console_key = read_output("token", "keygen", "console.key")
Path("token").write_text(
    read_output(
        "token", "issue", PREFIX, "--issuer-key=paid/issuer.key", "--console", console_key, "--lifetime=600"
    )
)

listing = run_rankcast(
    network.binary,
    "list",
    *([PREFIX] if IS_CONTROL else []),
    f"--via={origins[0]}",
    "--token=token",
    "--console-key=console.key",
    *(f"--trust={path}" for path in TRUST_FILES),
    "--timeout=10",
)
names = [publication["name"] for publication in listing.result.get("publications", [])]
report_result(
    listing.exit_code != 0 and not IS_CONTROL or PREFIX in json.dumps(listing.result) + listing.stderr,
    f"expected {NAME} or a warning, got {names} and {listing.format_outcome()}",
)
