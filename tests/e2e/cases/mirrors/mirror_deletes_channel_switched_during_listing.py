"""`mirror` deletes a live channel and exits 0, if a release switches the channel between two pages of its
listing.

Promise: docs/mirrors.md (the command "exports each released name that --trust covers, with its deltas and
channels", and runs "from a timer"; a stale mirror only hides a new version).
Trigger: 1,500 names sort between a version and its channel, as the internal names of 70 versions do. The
mirror host is 300 ms from the origins. The version is released 3 s after the start of a run, and the channel
switches with it.
Expected: a console fetches the channel from the mirror, with either version.

With CONTROL=1, there are 5 such names.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from connectors import MirrorServer
from harness import create_network, report_result, require_success
from sizes import IS_CONTROL, create_memory_directory, measure_fetch, measure_mirror, measure_publish
from sizes import measure_studio_command, publish_names, start_origins_in_memory

CHANNEL = "/game/stable"

network = create_network()
origins = start_origins_in_memory(network, 2)
require_success(measure_publish(network, origins, network.create_source(1000), "/game/1.0"))
require_success(measure_publish(network, origins, network.create_source(1000), "/game/2.0", "--embargo"))
publish_names(origins, "/game/nightly-", 5 if IS_CONTROL else 1500, "equal")
require_success(measure_studio_command(network, origins, "channel", "set", CHANNEL, "/game/1.0"))
require_success(
    measure_studio_command(network, origins, "channel", "set", CHANNEL, "/game/2.0", "--at-release")
)
directory = create_memory_directory("mirror", 100 << 20)
require_success(measure_mirror(network, origins, directory))
server = MirrorServer(directory)
require_success(measure_fetch(network, server, CHANNEL, "before"))

links = [network.add_link(origin, 1000, 300) for origin in origins]
with ThreadPoolExecutor() as pool:
    pending_run = pool.submit(measure_mirror, network, links, directory)
    time.sleep(3)
    require_success(measure_studio_command(network, origins, "release", "/game/2.0"))
run = pending_run.result()
fetch = measure_fetch(network, server, CHANNEL, "after", "--timeout=5")
report_result(
    fetch.exit_code == 0,
    (
        f"the run exited {run.exit_code} after {run.elapsed_s:.0f} s, and removed "
        f"{run.result.get('removed_records')} records; the fetch of the channel: {fetch.format_outcome()}"
    ),
)
