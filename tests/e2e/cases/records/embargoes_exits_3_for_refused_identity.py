"""Detects this fault: `embargoes` with a revoked identity, or one of another network, waits for its whole
`--timeout` and exits 3.

CONTROL=1 runs `channel history` instead, which takes the same options.
"""

import os

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success, run_tool

RANKCAST_EXIT_UNTRUSTED = 5

kind, *arguments = (
    ["channel", "history", "/cilverne/live"] if os.environ.get("CONTROL") == "1" else ["embargoes"]
)
network = create_network()
origins = network.start_origins(2)
network.publish_content(1000, origins)
origin_arguments = [f"--origin={origin}" for origin in origins]
network.generate_keys("other")
for label, directory in (("revoked", "keys"), ("foreign", "other")):
    run_tool(
        f"{network.binary} enroll {label} --role publisher --network-key {directory}/network.key "
        f"--output {label}.pem"
    )
require_success(network.run_command("revoke", [], ["revoked", *NETWORK_KEY_ARGUMENTS, *origin_arguments]))

exit_codes = {}
for label in ("revoked", "foreign"):
    command = network.run_command(
        kind,
        [],
        [*arguments, *origin_arguments, "--key", "keys/publisher.key", "--identity", f"{label}.pem"],
        timeout_s=4,
    )
    print(f"{label}:", command.format_outcome())
    exit_codes[label] = command.exit_code
report_result(set(exit_codes.values()) == {RANKCAST_EXIT_UNTRUSTED}, f"expected exit 5, got {exit_codes}")
