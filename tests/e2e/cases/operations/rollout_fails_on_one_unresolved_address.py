"""Promise: docs/cli.md, Values: if a lookup fails, a command continues with the other addresses that it was
given.

Trigger: the DNS name in the first of two `--via` options of `rollout` does not resolve.

Expected: `rollout` exits 0 and reports the router, as `info` does with the same options. With CONTROL=1,
the name resolves to an address without a node.
"""

from harness import (
    NAME,
    NETWORK_KEY_ARGUMENTS,
    create_network,
    mount_hosts_file,
    report_result,
    require_success,
)
from operations import IS_CONTROL, wait_until_ready

network = create_network()
mount_hosts_file("127.0.0.1 localhost" + (" origin-1.example\n" if IS_CONTROL else "\n"))
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)

addresses = ["origin-1.example:6363", router]
require_success(network.run_command("info", addresses, [NAME], timeout_s=30))
rollout = network.run_command("rollout", addresses, [NAME, *NETWORK_KEY_ARGUMENTS], timeout_s=30)
report_result(rollout.exit_code == 0, f"rollout: expected exit 0, got {rollout.format_outcome()}")
