"""Promise: docs/deployment.md, Signals. SIGHUP applies `trust` unless a setting is invalid.

Trigger: the router's `public-address` is a DNS name, as in docs/discovery.md, and does not resolve at the
reload that removes a publisher key. That setting is unchanged, and no reload applies it.

Expected: the router stops serving the names of the removed key. With CONTROL=1, the name resolves.
"""

import subprocess

from harness import (
    NAME,
    create_network,
    mount_hosts_file,
    report_result,
    require_condition,
    require_success,
    wait_until,
)
from operations import IS_CONTROL, wait_until_ready

network = create_network()
hosts_path = mount_hosts_file("127.0.0.1 localhost edge.example\n")
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"public-address": "edge.example:{port}"})
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)
require_success(network.fetch_name(NAME, [router], timeout_s=30))

subprocess.check_output([network.binary, "keygen", "new-keys", "--network-key=keys/network.key"])
if not IS_CONTROL:
    hosts_path.write_text("127.0.0.1 localhost\n")
router.reload_trust(["new-keys"])
require_condition(wait_until(lambda: "reload" in router.log_path.read_text(), 30), "no reload was logged")
is_key_removed = wait_until(lambda: network.fetch_name(NAME, [router]).exit_code == 5, 10)
reload_line = next(line for line in router.log_path.read_text().splitlines() if "reload" in line)
report_result(is_key_removed, f"the router refuses the removed key: {is_key_removed}; log: {reload_line}")
