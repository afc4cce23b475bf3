"""After a restart of an origin, a rollback times out while the origins copy their logs, 32 entries per round
trip.

Promises: docs/cli.md (`--timeout` is "the longest time without progress"), and docs/recovery-guide.md ("A
crash, pause or partition of a node needs no action but its restart").
Trigger: two origins, 400 ms apart, have 2,000 names. One restarts with its intact store, and `channel set`
runs with `--timeout 12`. With the default timeout, 20,000 names at 100 ms are equivalent.
Expected: exit 0.

With CONTROL=1, the origins have 20 names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time

from harness import create_network, report_result, require_condition, require_success
from origin_support import wait_until_current
from sizes import IS_CONTROL, measure_publish, measure_studio_command, publish_names
from sizes import start_origins_in_memory

network = create_network()
origins = start_origins_in_memory(network, 2)
require_success(measure_publish(network, origins, network.create_source(1000), "/game/1"))
publish_names(origins, "/other-title/build-", 20 if IS_CONTROL else 2000)
near_origin, far_origin = origins
near_origin.settings["peer"] = []
near_origin.restart_process()
require_condition(wait_until_current(origins, 60), "the origins did not catch up")
far_origin.kill_process()
far_origin.settings["peer"] = []
network.connect_daemons(far_origin, near_origin, 1000, 400)
far_origin.start_process()
start_time = time.monotonic()
change = measure_studio_command(
    network,
    [near_origin, network.add_link(far_origin, 1000, 400)],
    "channel",
    "set",
    "/game/stable",
    "/game/1",
    "--timeout=12",
)
wait_until_current(origins, 100)
report_result(
    change.exit_code == 0,
    (
        f"expected exit 0, got exit {change.exit_code} after {change.elapsed_s:.0f} s; the origin voted "
        f"{time.monotonic() - start_time:.0f} s after its start"
    ),
)
