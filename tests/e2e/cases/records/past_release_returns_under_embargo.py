"""Detects this fault: `release --at` with a past time exits 0 while the name is still under embargo.

Four origins are 120 ms apart. A script releases a version with a time that has passed, and fetches it.

Expected: each fetch succeeds, because a past time releases at once. With CONTROL=1, `release` has no --at.
"""

import time

from harness import create_network, report_result, require_success
from operations import run_studio_command, wait_until_ready
from studio import IS_CONTROL, format_time, get_name

network = create_network()
origins = network.add_origins(4)
for index, origin in enumerate(origins):
    for peer in origins[:index]:
        network.connect_daemons(origin, peer, 200, 120)
    origin.start_process()
router = network.start_router("edge", origins)
wait_until_ready(*origins, router)

failed_fetches = []
names = [get_name(f"2.{index}") for index in range(5)]
for name in names:
    source = network.create_source(1000)
    require_success(run_studio_command(network.binary, origins, "publish", source, name, "--embargo"))
    time_arguments = [] if IS_CONTROL else ["--at", format_time(time.time() - 3600)]
    require_success(run_studio_command(network.binary, origins, "release", name, *time_arguments))
    if (fetch := network.fetch_name(name, [router])).exit_code != 0:
        failed_fetches.append(fetch.format_outcome())
report_result(not failed_fetches,
              f"{len(failed_fetches)} of {len(names)} fetches after `release` fail: {failed_fetches[:1]}")
