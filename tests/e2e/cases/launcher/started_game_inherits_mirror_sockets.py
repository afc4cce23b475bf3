"""A program that the launcher starts during a fetch from a mirror inherits libcurl's sockets.

They lack FD_CLOEXEC, unlike every other descriptor of the library. While the game runs, closing them does not
end their connections, so the mirror keeps sending after a pause, and no budget counts those bytes.

Promises (docs/library.md, include/rankcast/fetch.hpp): a launcher may fork during a fetch, and a pause "stops
all traffic".
Trigger: the launcher starts a game with fork and exec during a download, and then pauses the fetch.
Expected: the game has no open TCP connection, and the link carries under 100 kB from 0.5 s after the pause.
CONTROL=1 fetches from a router instead.
It runs only with RANKCAST_REAL_TIME_CASES=1, because it depends on real time.
"""

import os
import subprocess
import time

from harness import NAME, create_network, report_result, require_condition, wait_until
from launcher_support import (
    LauncherFetch,
    MeteredLink,
    export_mirror,
    remove_proxy_variables,
    start_mirror_server,
)

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}"})
network.publish_content(100_000_000, origins)
export_mirror(network, origins)
link = MeteredLink(mbps=50, rtt_ms=40, buffer_ms=50)
url = start_mirror_server(network, link.SERVER_HOST)
link.enter_client_namespace()
path = f"{link.SERVER_HOST}:{router.port},pinned" if os.environ.get("CONTROL") == "1" else url

with LauncherFetch(NAME, [path], "patch") as fetch:
    require_condition(
        wait_until(lambda: fetch.get_progress()["verified_bytes"] > 20_000_000, 30), "no download"
    )
    game = subprocess.Popen(["sleep", "60"], close_fds=False)  # Python's own descriptors have FD_CLOEXEC.
    fetch.pause_transfer()
    time.sleep(0.5)
    start_bytes = link.get_ip_bytes()
    time.sleep(4)
    paused_bytes = link.get_ip_bytes() - start_bytes
descriptor_count = sum(int(name) > 2 for name in os.listdir(f"/proc/{game.pid}/fd"))
connection_count = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).count(
    f"pid={game.pid},"
)
report_result(
    connection_count == 0 and paused_bytes < 100_000,
    (
        f"the game has inherited {descriptor_count} descriptors with {connection_count} TCP connections, and"
        f" the link has carried {paused_bytes / 1e6:.1f} MB during the pause"
    ),
)
