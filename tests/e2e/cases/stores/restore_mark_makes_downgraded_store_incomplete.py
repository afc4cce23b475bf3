"""Detects this fault: 968c958 takes an intact store for a damaged one if the store has a `.restored` record.

Trigger: all origins are restored twice within an hour, and the second backup has a release from after the
first restore. Later, one origin is rolled back to 968c958 (RANKCAST_968C958) while another one is down.

Expected: the two running origins vote, and a publish exits 0. With CONTROL=1, there is only one restore.
"""

import shutil
import time

from harness import NAME, create_network, report_result, require_success
from operations import (
    IS_CONTROL,
    get_release_binary,
    restart_daemon,
    run_studio_command,
    stop_daemon,
    wait_until_ready,
)
from origin_support import back_up_stores, restore_stores

network = create_network()
released_binary = get_release_binary("RANKCAST_968C958")
origins = network.start_origins(3)
wait_until_ready(*origins)
source = network.create_source(1000)
require_success(run_studio_command(network.binary, origins, "publish", source, NAME, "--embargo"))
back_up_stores(origins)
restore_stores(origins)
require_success(run_studio_command(network.binary, origins, "release", NAME))
if not IS_CONTROL:
    for origin in origins:
        shutil.rmtree(origin.directory / "backup")
    back_up_stores(origins)
    restore_stores(origins)
time.sleep(1)
stop_daemon(origins[2])
restart_daemon(origins[0], released_binary)
publish = network.publish_file(network.create_source(1001), f"{NAME}2", origins[:2], timeout_s=5)
state = origins[0].get_status()["voting"]["state"]
report_result(publish.exit_code == 0, f"the voting state is '{state}'; publish: {publish.format_outcome()}")
