"""Detects this fault: `revoke` exits 0 although a named origin has not stored the revocation, if its DNS
name does not resolve.

Expected: exit 3, as for a stopped origin whose name resolves. The case also shows the consequence: when
the second origin runs alone, it accepts the revoked publisher. CONTROL=1 keeps the DNS record of the
stopped origin.
"""

import os
import signal

from harness import (
    NETWORK_KEY_ARGUMENTS,
    RANKCAST_EXIT_UNAVAILABLE,
    create_network,
    mount_hosts_file,
    report_result,
    require_condition,
    run_tool,
)

is_control = os.environ.get("CONTROL") == "1"
network = create_network()
origins = network.start_origins(2)
network.publish_content(1000, origins)
run_tool(
    f"{network.binary} enroll laptop --role publisher --network-key keys/network.key --output laptop.pem"
)

origins[1].kill_process(signal.SIGTERM)
mount_hosts_file("127.0.0.1 origin-0.test\n" + ("127.0.0.1 origin-1.test\n" if is_control else ""))
origin_arguments = [f"--origin=origin-{index}.test:{origin.port}" for index, origin in enumerate(origins)]
revoke = network.run_command("revoke", [], ["laptop", *NETWORK_KEY_ARGUMENTS, *origin_arguments], timeout_s=3)
print("revoke:", revoke.format_outcome(), revoke.result)
require_condition(
    origins[0].get_status()["revoked_nodes"] == ["laptop"] or revoke.exit_code != 0,
    "the running origin has not stored the revocation",
)

origins[0].kill_process(signal.SIGTERM)
origins[1].start_process()
print("revoked_nodes of the second origin:", origins[1].get_status().get("revoked_nodes"))
report_result(
    revoke.exit_code == RANKCAST_EXIT_UNAVAILABLE,
    f"1 of 2 named origins has stored the revocation; expected exit 3, got exit {revoke.exit_code}",
)
