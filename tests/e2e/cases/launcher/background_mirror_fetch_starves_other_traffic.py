"""A background fetch that uses a mirror takes nearly the whole link, with eight TCP connections.

Promise (include/rankcast/fetch.hpp): "In the background, the fetch uses only the capacity that other traffic
leaves on its links". docs/fetching.md exempts only a policer.
Trigger: a fetch with --background has a router and a mirror, and its router is down. One CUBIC flow shares
the link.
Expected: that flow keeps at least half of the link. CONTROL=1 leaves the router running.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import os
import socket
import threading
import time

from harness import NAME, create_network, report_result, require_condition
from launcher_support import MeteredLink, export_mirror, remove_proxy_variables, start_mirror_server

LINK_MBPS, MEASUREMENT_S = 30, 8

network = create_network()
remove_proxy_variables()
origins = network.start_origins(2)
router = network.start_router("edge", origins, {"listen": "0.0.0.0:{port}"})
network.publish_content(100_000_000, origins)
export_mirror(network, origins)
link = MeteredLink(LINK_MBPS, rtt_ms=30, buffer_ms=100)
url = start_mirror_server(network, link.SERVER_HOST)
if os.environ.get("CONTROL") != "1":
    router.kill_process()
listener = socket.create_server((link.SERVER_HOST, next(network.ports)))
listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
link.enter_client_namespace()

fetch = network.start_fetch(
    NAME, [f"{link.SERVER_HOST}:{router.port},pinned", url], arguments=["--background"]
)
time.sleep(3)
receiver = socket.create_connection(listener.getsockname())
sender = listener.accept()[0]
threading.Thread(target=lambda: sender.sendall(bytes(100_000_000)), daemon=True).start()


def receive_bytes(duration_s):
    end_time, size_bytes = time.monotonic() + duration_s, 0
    while time.monotonic() < end_time:
        size_bytes += len(receiver.recv(1 << 20))
    return size_bytes


receive_bytes(3)
share = receive_bytes(MEASUREMENT_S) * 8 / MEASUREMENT_S / (LINK_MBPS * 1e6)
require_condition(fetch.process.poll() is None, f"the fetch has exited early with {fetch.process.returncode}")
report_result(share >= 0.5, f"the other flow has {share:.0%} of the link")
