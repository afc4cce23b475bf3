"""Detects this fault: after their link has been slow for some seconds, the members of a peer group never ask
each other again. Each fetches its own copy of every content until the session between them ends.

Promise: docs/forwarding.md, Peer groups. One copy enters the group, and a member uses its next hops only
while the owner is much slower.
Trigger: the peer link of two edges has 2 Mbit/s instead of 300 Mbit/s during one fetch at each edge.
Expected: the core sends at most 1.3 copies of one of the next six contents, which take 40 s in total.
CONTROL=1 does not slow the link.
It runs only with RANKCAST_MANUAL_CASES=1, because it measures real time with a narrow margin.
"""

import time

from crowd import IS_CONTROL
from forwarding import ShapedLinks, count_sent_bytes
from harness import create_network, report_result, require_condition, require_success

CONTENT_BYTES = 40_000_000
MAX_COPY_COUNT = 1.3


def set_peer_rate(mbps):
    links.set_rate(edges[0], edges[1], mbps)
    links.set_rate(edges[1], edges[0], mbps)


def measure_copy_count():
    """Publishes a new content, and fetches it at both edges."""
    source = network.create_source(CONTENT_BYTES)
    name = f"/cilverne/{source}"
    require_success(network.publish_file(source, name, origins))
    initial_bytes = count_sent_bytes(core)
    arguments = ["--rate-limit", "60Mbit/s"]
    for fetch in [network.start_fetch(name, [edge], arguments=arguments, timeout_s=30) for edge in edges]:
        require_success(fetch.wait_for_exit()).file_path.unlink()
    return round((count_sent_bytes(core) - initial_bytes) / CONTENT_BYTES, 2)


network = create_network()
origins = network.start_origins(2)
core = network.start_router("core", origins)
edges = [network.start_router("edge0", [core])]
edges.append(network.start_router("edge1", [core, edges[0]]))
links = ShapedLinks()
for edge in edges:
    links.set_rate(core, edge, 100)
set_peer_rate(300)
time.sleep(1)
initial_count = measure_copy_count()
require_condition(
    initial_count <= MAX_COPY_COUNT, f"the core has sent {initial_count} copies before the fault"
)
set_peer_rate(300 if IS_CONTROL else 2)
measure_copy_count()
set_peer_rate(300)
time.sleep(3)
copy_counts = [measure_copy_count()]
while len(copy_counts) < 6 and copy_counts[-1] > MAX_COPY_COUNT:
    copy_counts.append(measure_copy_count())
report_result(
    copy_counts[-1] <= MAX_COPY_COUNT,
    f"the core has sent {initial_count} copies before the slowdown, and {copy_counts} after it",
)
