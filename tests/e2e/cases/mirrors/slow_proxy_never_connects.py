"""A fetch through a proxy that answers each CONNECT after 9 s never connects, although the tunnel's round
trip is short.

Promise: docs/guarantees.md, P4: a fetch with a live path finishes. docs/proxies.md names no limit.
Trigger: the proxy needs 9 s for each CONNECT, as after two timeouts of its first DNS server. UDP is blocked.
Expected: exit 0 with a `--timeout` of 45 s. With CONTROL=1, the proxy needs 2 s.
"""

import contextlib
import select
import socket
import threading
import time

from harness import NAME, create_network, report_result
from operations import IS_CONTROL

ROUTER_ADDRESS = "192.0.2.9:443"  # The namespace has no route to it, and the proxy maps it to the router.


def run_tunnel(client):
    client.recv(4096)
    time.sleep(2 if IS_CONTROL else 9)
    with contextlib.suppress(OSError), client, socket.create_connection(
        ("127.0.0.1", router.port)
    ) as upstream:
        client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        while True:
            for source in select.select([client, upstream], [], [])[0]:
                if not (data := source.recv(1 << 16)):
                    return
                (upstream if source is client else client).sendall(data)


def accept_clients():
    while True:
        threading.Thread(target=run_tunnel, args=(listener.accept()[0],), daemon=True).start()


network = create_network()
origins = network.start_origins(2)
router = network.start_router("edge", origins)
network.publish_content(100_000, origins)
listener = socket.create_server(("127.0.0.1", 3128))
threading.Thread(target=accept_clients, daemon=True).start()
fetch = network.fetch_name(
    NAME,
    [ROUTER_ADDRESS],
    arguments=["--proxy=127.0.0.1:3128"],
    timeout_s=45,
    environment={"no_proxy": "", "NO_PROXY": ""},
)
report_result(fetch.exit_code == 0, f"expected exit 0, got {fetch.format_outcome()}")
