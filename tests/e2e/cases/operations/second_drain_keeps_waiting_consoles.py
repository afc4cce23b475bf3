"""Detects this fault: with discovery, a waiting console leaves each router only once, so the next fleet
upgrade's `drain` fails.

Expected: every drain exits 0, because the other router is healthy and announced. CONTROL=1 restarts the
launcher between the two upgrades.
"""

import time

from harness import NAME, NETWORK_KEY_ARGUMENTS, TRUST_ARGUMENTS, report_result, require_condition
from operations import restart_daemon, run_rankcast, start_rankcast, wait_until_ready
from studio import IS_CONTROL, Studio, get_name

studio = Studio(2)
network = studio.network
routers = [
    network.start_router(f"edge{index}", studio.origins, {"public-address": "127.0.0.1:{port}"})
    for index in range(2)
]
wait_until_ready(*studio.origins, *routers)
network.publish_content(100_000, studio.origins)
studio.require_command("channel", "set", get_name("stable"), NAME)

launcher = None
for upgrade_number in (1, 2):
    if launcher is None or IS_CONTROL:
        if launcher is not None:
            launcher.process.terminate()
        launcher = start_rankcast(
            network.binary, "channel", "wait", get_name("stable"), "--via", routers[0], *TRUST_ARGUMENTS
        )
    for router in routers:
        time.sleep(2)
        drain = run_rankcast(
            network.binary, "drain", "--router", router, *NETWORK_KEY_ARGUMENTS, "--timeout", 12
        )
        require_condition(launcher.process.poll() is None, "the launcher has ended its wait")
        if drain.exit_code != 0:
            report_result(
                False,
                (
                    f"upgrade {upgrade_number}, drain of {router.label}: exit {drain.exit_code} "
                    f"after {drain.elapsed_s:.1f} s"
                ),
            )
        restart_daemon(router)
        wait_until_ready(router)
report_result(True, "all 4 drains exited 0")
