"""Detects this fault: a bootstrap router loses an edge router for 30 minutes if the edge has a short
outage during a rotation.

Expected: the key can be rotated "in any order" (docs/identities.md), so within 10 s after the last
reload, a new console is referred to the edge. CONTROL=1 pauses the edge after the last reload.
"""

import itertools
import signal
import time

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, assign_identity, get_status, reload_daemon, wait_until_ready


def is_new_console_referred():
    time.sleep(0.5)
    fetch = require_success(network.fetch_name(NAME, [f"{bootstrap},cache=console{next(console_indexes)}"]))
    return fetch.result["paths"][0]["router"] == edge.address


def rotate_keys(daemons):
    for daemon in daemons:
        assign_identity(network.binary, daemon, "new-keys")
        reload_daemon(daemon)
        time.sleep(0.3)
    time.sleep(2)


def wait_for_announcement_count(count):
    require_condition(
        wait_until(lambda: get_status(parent)["discovery"]["announced_router_count"] == count, 15),
        f"the parent does not have {count} announcements",
    )


def interrupt_edge():
    wait_for_announcement_count(1)
    edge.process.send_signal(signal.SIGSTOP)
    wait_for_announcement_count(0)
    time.sleep(1)
    edge.process.send_signal(signal.SIGCONT)
    wait_for_announcement_count(1)
    time.sleep(1)


network = create_network()
console_indexes = itertools.count()
origins = network.add_origins(2, {"peer": ["127.0.0.1:7000", "127.0.0.1:7001"]})
bootstrap = network.add_router("bootstrap", origins, {"client-prefix": ["192.0.2.0/24"]})
parent = network.add_router("parent", origins)
edge = network.add_router(
    "edge", [parent], {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/8"]}
)
for daemon in (*origins, bootstrap, parent, edge):
    assign_identity(network.binary, daemon)
    daemon.start_process()
wait_until_ready(*origins, bootstrap, parent, edge)
network.publish_content(500_000, origins)
require_condition(wait_until(is_new_console_referred, 10), "no console was referred before the rotation")

network.generate_keys("new-keys")
rotate_keys([*origins, parent, edge])
if not IS_CONTROL:
    interrupt_edge()
rotate_keys([bootstrap])
if IS_CONTROL:
    interrupt_edge()
is_referred = wait_until(is_new_console_referred, 10)
report_result(
    is_referred,
    (
        f"a new console is referred to the edge: {is_referred}; discovery status of the "
        f"bootstrap router: {get_status(bootstrap)['discovery']}"
    ),
)
