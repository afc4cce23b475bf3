"""Promise: docs/discovery.md. A bootstrap router refers a console to the router with its longest prefix,
also after the restart of another router.

Trigger: the only parent of the edge router is stopped by SIGTERM and started again, as in an upgrade.

Expected: within 45 s after the restart, a new console gets its data from the edge router. With CONTROL=1,
the parent keeps running.
"""

import itertools
import os
import time
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import IS_CONTROL, get_admin_response, get_status, run_fetch, stop_daemon, wait_until_ready

SIZE_BYTES = 2_000_000


def get_sent_bytes(router):
    lines = get_admin_response(router, "/metrics")[1].splitlines()
    return sum(
        float(line.split()[-1])
        for line in lines
        if line.startswith("rankcast_udp_bytes_total") and "sent" in line
    )


def is_new_console_referred():
    console_index = next(console_indexes)
    os.environ["XDG_CACHE_HOME"] = os.path.abspath(f"cache{console_index}")
    previous_bytes = get_sent_bytes(edge)
    require_success(run_fetch(network.binary, [bootstrap], NAME, f"output{console_index}", timeout_s=30))
    Path(f"output{console_index}").unlink()
    time.sleep(1)
    return get_sent_bytes(edge) - previous_bytes > SIZE_BYTES / 2


def count_announced_routers(router):
    return get_status(router)["discovery"]["announced_router_count"]


network = create_network()
console_indexes = itertools.count()
origins = network.start_origins(2)
parent = network.start_router("parent", origins)
bootstrap = network.start_router("bootstrap", origins, {"public-address": "127.0.0.1:{port}"})
edge = network.start_router(
    "edge", [parent], {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/8"]}
)
wait_until_ready(*origins, parent, bootstrap, edge)
network.publish_content(SIZE_BYTES, origins)
require_condition(wait_until(is_new_console_referred, 30), "no console was referred before the restart")

if not IS_CONTROL:
    stop_daemon(parent)
    require_condition(
        wait_until(lambda: count_announced_routers(bootstrap) == 1, 30), "the announcement was not withdrawn"
    )
    parent.start_process()
    wait_until_ready(parent, edge)
is_referred = wait_until(is_new_console_referred, 45)
report_result(
    is_referred,
    f"a new console is referred to the edge router: {is_referred}; the edge router reports is_announced "
    f"{get_status(edge)['discovery']['is_announced']}; the bootstrap router knows "
    f"{count_announced_routers(bootstrap)} of 2 routers",
)
