"""A fetch from a mirror transfers nothing for 21 s after its rate limit of 100 kbit/s has been removed.

MirrorSet computes the time of its next request from the limit at the previous request, and never again. A
Queue gives that limit to every fetch that waits, so the stall also follows a wait without any limit.

Promise (include/rankcast/fetch.hpp, Queue): "A change takes effect within about 200 ms".
Triggers: (1) the launcher removes the limit of its Queue; (2) a fetch in a Queue without a limit waits for
the next version of a channel, which then appears on the mirror.
Expected: each fetch of 20 MB over loopback ends within 8 s of the moment from which it may download at any
rate. CONTROL=1 sets no limit in (1), and uses no Queue in (2).
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import shutil
import time

from client_library import OK
from harness import (
    PUBLISHER_ARGUMENTS,
    create_network,
    report_result,
    require_condition,
    require_success,
    wait_until,
)
from launcher_support import (
    LauncherFetch,
    Queue,
    export_mirror,
    measure_time,
    remove_proxy_variables,
    start_mirror_server,
)

IS_CONTROL = os.environ.get("CONTROL") == "1"
MAX_DURATION_S = 8
CHANNEL = "/cilverne/starfall/stable"

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)


def publish_version(label):
    name = f"/cilverne/starfall/{label}"
    require_success(network.publish_file(network.create_source(20_000_000), name, origins))
    origin_arguments = [word for origin in origins for word in ("--origin", origin)]
    require_success(
        network.run_command("channel", [], ["set", CHANNEL, name, *origin_arguments, *PUBLISHER_ARGUMENTS])
    )
    export_mirror(network, origins)


def measure_remaining_time(fetch):
    status, duration_s = measure_time(lambda: fetch.wait_for_outcome(60))
    require_condition(status == OK, f"the fetch has ended with {fetch.format_outcome()}")
    require_condition(fetch.get_mirror_bytes() > 10_000_000, "the mirror has not supplied the content")
    return duration_s


publish_version("1.0")
url = start_mirror_server(network)

queue = Queue(0 if IS_CONTROL else 100_000)
with LauncherFetch(CHANNEL, [url], "patch", queue=queue, timeout_s=60) as fetch:
    time.sleep(1)
    queue.set_rate_limit(0)
    limit_duration_s = measure_remaining_time(fetch)
    channel_version = fetch.get_release()["channel_version"]

shutil.rmtree("mirror/names")
export_mirror(network, origins, ["--lifetime", "7"])  # The fetch then reads the record again within 3.5 s.
with LauncherFetch(
    CHANNEL,
    [url],
    "next-patch",
    queue=None if IS_CONTROL else Queue(),
    timeout_s=60,
    after_channel_version=channel_version,
) as fetch:
    require_condition(wait_until(lambda: fetch.get_release()["is_waiting"], 10), "the fetch does not wait")
    time.sleep(0.3)
    publish_version("1.1")
    require_condition(wait_until(lambda: not fetch.get_release()["is_waiting"], 70), "the wait has not ended")
    wait_duration_s = measure_remaining_time(fetch)

report_result(
    max(limit_duration_s, wait_duration_s) < MAX_DURATION_S,
    (
        f"expected under {MAX_DURATION_S} s; the fetch ended {limit_duration_s:.1f} s after the removal of"
        f" the limit, and {wait_duration_s:.1f} s after the end of its wait"
    ),
)
