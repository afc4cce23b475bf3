"""Detects this fault: `prefetch CHANNEL` directly after `channel set` exits 0 with none of the target cached.

Three origins serve a parent and an edge router, over links with a round trip of 200 ms and no fault. The
request reaches the routers before the channel's new record, so they warm the previous target.

Expected: after exit 0 of `prefetch --all`, `rollout` shows every router as warm for the current target. With
CONTROL=1, the prefetch starts 2 s after the `channel set`.
"""

import time

from harness import NETWORK_KEY_ARGUMENTS, create_network, report_result, require_success
from operations import IS_CONTROL, run_rankcast, run_studio_command, wait_until_ready

CHANNEL = "/game/stable"
ROUND_COUNT = 3


def run_survey_command(*arguments):
    return run_rankcast(network.binary, *arguments, "--via", origins[0], *NETWORK_KEY_ARGUMENTS)


def set_channel(name):
    require_success(run_studio_command(network.binary, origins, "channel", "set", CHANNEL, name))


network = create_network()
origins = network.start_origins(3)
parent = network.start_router("parent", [network.add_link(origin, 100, 200) for origin in origins])
edge = network.start_router("edge", [network.add_link(parent, 100, 200)])
wait_until_ready(*origins, parent, edge)
names = [f"/game/{index}" for index in range(ROUND_COUNT + 1)]
for name in names:
    require_success(network.publish_file(network.create_source(1_000_000), name, origins))
set_channel(names[0])
time.sleep(1)

cold_shares = []
for name in names[1:]:
    set_channel(name)
    time.sleep(2 if IS_CONTROL else 0)
    prefetch = run_survey_command("prefetch", CHANNEL, "--all", "--quiet", "--timeout", 8)
    time.sleep(1)
    routers = require_success(run_survey_command("rollout", name)).result["routers"]
    shares = [router["cached_share"] for router in routers]
    if prefetch.exit_code == 0 and shares != [1, 1]:
        cold_shares.append(shares)
report_result(not cold_shares, f"expected the cached shares [1, 1] after each exit 0, got {cold_shares} in "
                               f"{len(cold_shares)} of {ROUND_COUNT} rounds")
