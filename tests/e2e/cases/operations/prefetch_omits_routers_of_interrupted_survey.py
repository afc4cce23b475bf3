"""Detects this fault: `prefetch --all` exits 0 and omits a cold edge router if one of its two parents
stops during a survey.

Expected: the command exits 0 only if the edge is warm. CONTROL=1 crashes no router.
"""

import time

from harness import (
    NAME,
    NETWORK_KEY_ARGUMENTS,
    create_network,
    report_result,
    require_condition,
    require_success,
)
from operations import IS_CONTROL, get_status, run_rankcast, start_rankcast, wait_until_ready

SIZE_BYTES = 10_000_000
CRASH_DELAYS_S = (1.25, 1.4, 1.1)  # A survey takes about 1 s, and the edge answers after 0.4 s.

network = create_network()
origins = network.start_origins(2)
near_parent = network.start_router("near-parent", origins)
far_parent = network.start_router("far-parent", origins)
edge = network.start_router(
    "edge", [network.add_link(near_parent, 8, 400), network.add_link(far_parent, 8, 600)]
)
wait_until_ready(*origins, near_parent, far_parent, edge)

for index, delay_s in enumerate(CRASH_DELAYS_S[:1] if IS_CONTROL else CRASH_DELAYS_S):
    name = f"{NAME}-{index}"
    require_success(network.publish_file(network.create_source(SIZE_BYTES), name, origins))
    time.sleep(3)
    arguments = (name, "--via", origins[0], *NETWORK_KEY_ARGUMENTS)
    prefetch = start_rankcast(network.binary, "prefetch", *arguments, "--all", "--quiet", "--timeout", 10)
    while all(neighbor["role"] != "publisher" for neighbor in get_status(origins[0])["neighbors"]):
        require_condition(prefetch.process.poll() is None, "prefetch has ended before its first survey")
        time.sleep(0.01)
    time.sleep(delay_s)
    if not IS_CONTROL:
        near_parent.kill_process()
    if prefetch.wait_for_exit(kill_after_s=None if IS_CONTROL else 3).exit_code == 0:
        routers = require_success(run_rankcast(network.binary, "rollout", *arguments)).result["routers"]
        cached_share = min(router["cached_share"] for router in routers)
        if cached_share < 1:
            report_result(
                False,
                (
                    f"prefetch --all exited 0 after {prefetch.elapsed_s:.1f} s with "
                    f"warm_router_count {prefetch.result['warm_router_count']} of 3 and "
                    f"unanswered {prefetch.result['unanswered']}; the edge has "
                    f"{cached_share:.0%} of the content"
                ),
            )
    near_parent.restart_process()
    wait_until_ready(near_parent)
report_result(True, "prefetch --all never exited 0 with a cold router")
