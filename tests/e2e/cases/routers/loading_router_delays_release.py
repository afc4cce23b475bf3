"""While a restarted router loads a large catalog, its waiting consoles get no release and no channel change.

Promises: docs/routing.md: "A restarted router queries the entries that it needs ahead of the logs" and
docs/name-history.md ("Routers send a later record as soon as a majority has it").
Trigger: the catalog has 2,000 other names, and the router is 400 ms from the origins. It loads 32 entries per
round trip, so 20,000 names at 25 ms take as long. It restarts 8 s before a release and a channel change.
Expected: `fetch --preload --wait` and `channel wait` end within 8 s of those changes.

With CONTROL=1, the catalog has 20 other names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import TRUST_ARGUMENTS, create_network, report_result, require_success
from sizes import IS_CONTROL, measure_command, measure_fetch, measure_publish, measure_studio_command
from sizes import publish_names, start_origins_in_memory

MAX_DELAY_S = 8


def get_end_time(function, *arguments):
    require_success(function(network, *arguments))
    return time.monotonic()


network = create_network()
origins = start_origins_in_memory(network, 2)
publish_names(origins, "/other-title/build-", 20 if IS_CONTROL else 2000)
require_success(measure_publish(network, origins, network.create_source(1000), "/game/1"))
require_success(measure_publish(network, origins, network.create_source(1000), "/game/2", "--embargo"))
channel = require_success(
    measure_studio_command(network, origins, "channel", "set", "/game/stable", "/game/1")
).result
router = network.start_router("router", [network.add_link(origin, 1000, 400) for origin in origins])
with ThreadPoolExecutor() as pool:
    end_times = [
        pool.submit(get_end_time, measure_fetch, router, "/game/2", "output", "--preload", "--wait"),
        pool.submit(
            get_end_time,
            measure_command,
            "channel",
            "wait",
            "/game/stable",
            f"--via={router}",
            f"--after={channel['channel_version']}",
            *TRUST_ARGUMENTS,
        ),
    ]
    time.sleep(8)
    require_success(measure_studio_command(network, origins, "release", "/game/2"))
    require_success(measure_studio_command(network, origins, "channel", "set", "/game/stable", "/game/2"))
    change_time = time.monotonic()
    release_delay_s, channel_delay_s = (end_time.result() - change_time for end_time in end_times)
report_result(
    max(release_delay_s, channel_delay_s) < MAX_DELAY_S,
    (
        f"expected under {MAX_DELAY_S} s; the preload was installed {release_delay_s:.1f} s after its"
        f" release, and `channel wait` returned {channel_delay_s:.1f} s after the change"
    ),
)
