"""Detects this fault: two routers whose link has a queue while their session starts never become peers after
the queue has drained. Each then fetches its own copy of every content.

Promise: docs/forwarding.md, Peer groups. Linked routers at equal distance are peers if their round trip is at
most 50 ms, and one copy enters the group.
Trigger: the link between two edges has a round trip of 80 ms for the first 3 s of their session, and below 1
ms afterwards.
Expected: 30 s later, both edges report one peer. The figure has the copies that a fetch at each edge causes.
CONTROL=1 never delays the link.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import queue
import socket
import threading
import time

from crowd import IS_CONTROL, read_metrics
from forwarding import count_sent_bytes
from harness import NAME, create_network, report_result, require_success, wait_until

CONTENT_BYTES = 20_000_000


def relay_datagrams(source, destination, destination_addresses, source_addresses):
    """Forwards each datagram after `one_way_delay_s`, and records its sender in `source_addresses`."""
    datagrams = queue.SimpleQueue()

    def send_datagrams():
        while True:
            send_time, payload = datagrams.get()
            if send_time > (now := time.monotonic()):
                time.sleep(send_time - now)
            destination.sendto(payload, destination_addresses[0])

    threading.Thread(target=send_datagrams, daemon=True).start()
    while True:
        payload, source_addresses[0] = source.recvfrom(2048)
        datagrams.put((time.monotonic() + one_way_delay_s, payload))


def start_delaying_relay(target):
    listener, upstream = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    for relay_socket in (listener, upstream):
        relay_socket.bind(("127.0.0.1", 0))
    clients, targets = [None], [("127.0.0.1", target.port)]
    for arguments in ((listener, upstream, targets, clients), (upstream, listener, clients, targets)):
        threading.Thread(target=relay_datagrams, args=arguments, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def list_peer_counts():
    return [int(read_metrics(edge.address)["rankcast_routing_group_peers"]) for edge in edges]


network = create_network()
origins = network.start_origins(2)
network.publish_content(CONTENT_BYTES, origins)
core = network.start_router("core", origins)
one_way_delay_s = 0 if IS_CONTROL else 0.04
edges = [network.start_router("edge0", [network.add_link(core, 100, 10)])]
edges.append(network.start_router("edge1", [network.add_link(core, 100, 10), start_delaying_relay(edges[0])]))
time.sleep(3)
one_way_delay_s = 0
wait_until(lambda: list_peer_counts() == [1, 1], 30)
initial_bytes = count_sent_bytes(core)
for edge in edges:
    require_success(network.fetch_name(NAME, [edge], arguments=["--rate-limit", "30Mbit/s"]))
report_result(
    list_peer_counts() == [1, 1],
    f"expected 1 peer at each edge, got {list_peer_counts()}; the core has sent "
    f"{(count_sent_bytes(core) - initial_bytes) / CONTENT_BYTES:.2f} copies",
)
