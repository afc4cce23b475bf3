"""`release` reads the whole catalog before its vote, so a postponement misses the release time and the build
leaks.

Promises: docs/releases.md ("`release NAME` ends the embargo at once", and `--at` "replaces an earlier
schedule"). That a postponement must end before the previous time is documented, but not that unrelated names
delay it.
Trigger: another title has 4,000 names, as 200 versions with --base have. The publisher is 300 ms from the
origins. It postpones a version with --base, 15 s before its release.
Expected: the version stays under embargo.

With CONTROL=1, the other title has 20 names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time
from datetime import datetime, timezone

from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, measure_fetch, measure_publish, measure_studio_command, publish_names
from sizes import start_origins_in_memory
from trees import create_tree

MARGIN_S = 15


def schedule_release(endpoints, unix_time):
    text = datetime.fromtimestamp(unix_time, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    return measure_studio_command(network, endpoints, "release", "/game/2", f"--at={text}")


network = create_network()
origins = start_origins_in_memory(network, 2)
assets = network.rng.randbytes(3_000_000)
require_success(
    measure_publish(network, origins, create_tree("old", {"assets": assets, "game": b"1"}), "/game/1")
)
require_success(
    measure_publish(
        network,
        origins,
        create_tree("new", {"assets": assets, "game": b"2"}),
        "/game/2",
        "--base=/game/1",
        "--embargo",
    )
)
publish_names(origins, f"/other-title/1.0/{'0' * 64}/", 20 if IS_CONTROL else 4000)
links = [network.add_link(origin, 1000, 300) for origin in origins]
release_time = int(time.time()) + MARGIN_S + 10
require_success(schedule_release(origins, release_time))
time.sleep(max(0, release_time - MARGIN_S - time.time()))
postponement = schedule_release(links, release_time + 3600)
time.sleep(max(0, release_time + 2 - time.time()))
fetch = measure_fetch(network, origins[0], "/game/2", "output")
report_result(
    fetch.exit_code == 5,
    (
        f"expected exit 5 for a fetch, got exit {fetch.exit_code}; the postponement, "
        f"{MARGIN_S} s before the release: {postponement.format_outcome()[:200]}"
    ),
)
