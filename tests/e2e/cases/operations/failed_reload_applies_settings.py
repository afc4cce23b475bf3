"""Promise: docs/deployment.md, Signals. If anything is invalid, a reload changes nothing, and `systemctl
reload` fails. `RankcastReloadFailed` then shows that a restart would fail.

Trigger: the operator replaces the router's `trust`, and adds a `disk-cache` whose path is a dangling link,
as to a volume that is not mounted. The case runs the `ExecReload` of the unit: SIGHUP, and then `--check`.

Expected: the exit code of the reload, its effect on `trust` and `rankcast_config_last_reload_successful`
agree. With CONTROL=1, the target of the link exists.
"""

import subprocess
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, get_admin_response, reload_daemon, wait_until_ready

network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)
network.publish_content(100_000, origins)
require_success(network.fetch_name(NAME, [router], timeout_s=30))

subprocess.check_output([network.binary, "keygen", "new-keys", "--network-key=keys/network.key"])
Path("cache").symlink_to("volume")
if IS_CONTROL:
    Path("volume").mkdir()
reload_daemon(router, trust=["new-keys/publisher.pub"], disk_cache="cache", disk_cache_size="100MB")
check = subprocess.run(
    [network.binary, "router", "--config", router.config_path, "--check"], capture_output=True
)
require_condition(wait_until(lambda: "reload" in router.log_path.read_text(), 30), "no reload was logged")
is_applied = wait_until(lambda: network.fetch_name(NAME, [router]).exit_code == 5, 10)
is_reported_valid = "rankcast_config_last_reload_successful 1" in get_admin_response(router, "/metrics")[1]
report_result(
    (check.returncode == 0) == is_applied == is_reported_valid,
    f"the reload exits {check.returncode}; the new trust is applied: {is_applied}; the metric reports a "
    f"valid configuration: {is_reported_valid}",
)
