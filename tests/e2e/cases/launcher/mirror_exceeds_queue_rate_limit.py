"""Fetches from a mirror exceed the rate limit of their Queue many times over.

The limit only delays the next request of one fetch. Each fetch starts without the debt of its predecessor, so
its first generation is never limited, and running requests continue at the link's rate after the limit is
lowered.

Promises (docs/library.md, docs/mirrors.md): the fetches of a Queue share one rate limit, which counts the "IP
bits per second over all paths", and a change "takes effect within about 200 ms" (include/rankcast/fetch.hpp).
Triggers: (1) 24 files of 250 kB in a Queue with 2 Mbit/s; (2) a limit of 2 Mbit/s during a large download.
Expected: at most 1.5 times the limit on the link, in (2) during the 3 s that start 0.7 s after the change.
CONTROL=1 fetches from a router instead.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os
import time

from client_library import MODE_MEMORY, OK, RUNNING, create_client
from harness import create_network, report_result, require_condition, require_success, wait_until
from launcher_support import (
    LauncherFetch,
    MeteredLink,
    Queue,
    export_mirror,
    remove_proxy_variables,
    start_mirror_server,
)

RATE_LIMIT_BPS, MAX_RATIO, FILE_COUNT = 2e6, 1.5, 24

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}"})
names = [f"/cilverne/starfall/item{index}" for index in range(FILE_COUNT)]
for name in names:
    require_success(network.publish_file(network.create_source(250_000), name, origins))
require_success(network.publish_file(network.create_source(100_000_000), "/cilverne/starfall/game", origins))
export_mirror(network, origins)
link = MeteredLink(mbps=50, rtt_ms=20, buffer_ms=50)
url = start_mirror_server(network, link.SERVER_HOST)
path = f"{link.SERVER_HOST}:{router.port},pinned" if os.environ.get("CONTROL") == "1" else url
link.enter_client_namespace()


def measure_ratio(function):
    start_bytes, start_time = link.get_ip_bytes(), time.monotonic()
    function()
    return (link.get_ip_bytes() - start_bytes) * 8 / (time.monotonic() - start_time) / RATE_LIMIT_BPS


def fetch_small_files():
    queue, client = Queue(RATE_LIMIT_BPS), create_client()
    for name in names:
        with LauncherFetch(name, [path], client=client, queue=queue, mode=MODE_MEMORY) as fetch:
            require_condition(fetch.wait_for_outcome() == OK, f"{name}: {fetch.format_outcome()}")


small_file_ratio = measure_ratio(fetch_small_files)
queue = Queue()
with LauncherFetch("/cilverne/starfall/game", [path], "game", queue=queue, timeout_s=60) as fetch:
    require_condition(
        wait_until(lambda: fetch.get_progress()["verified_bytes"] > 20_000_000, 30), "no download"
    )
    queue.set_rate_limit(RATE_LIMIT_BPS)
    time.sleep(0.7)
    change_ratio = measure_ratio(lambda: time.sleep(3))
    require_condition(
        fetch.wait_for_outcome(0) == RUNNING, f"the fetch has ended with {fetch.format_outcome()}"
    )

report_result(
    max(small_file_ratio, change_ratio) <= MAX_RATIO,
    (
        f"expected at most {MAX_RATIO} times the limit, got {small_file_ratio:.1f} for small files and "
        f"{change_ratio:.1f} after a change of the limit"
    ),
)
