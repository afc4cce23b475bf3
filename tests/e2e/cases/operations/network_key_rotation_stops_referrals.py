"""Detects this fault: after a rotation of the network key, the bootstrap router refers no console to its
edge router for 30 minutes.

Expected: within 45 s after the last reload, a new console gets its data from the edge router. With
CONTROL=1, the bootstrap router reloads first.
"""

import itertools
import os
import time
from pathlib import Path

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from operations import (
    IS_CONTROL,
    assign_identity,
    get_admin_response,
    get_status,
    reload_daemon,
    run_fetch,
    run_studio_command,
    wait_until_ready,
)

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
    require_success(run_fetch(network.binary, [bootstrap], NAME, f"output{console_index}"))
    Path(f"output{console_index}").unlink()
    time.sleep(1)
    return get_sent_bytes(edge) - previous_bytes > SIZE_BYTES / 2


network = create_network()
console_indexes = itertools.count()
origins = network.add_origins(2, {"peer": ["127.0.0.1:7000", "127.0.0.1:7001"]})
bootstrap = network.add_router("bootstrap", origins, {"public-address": "127.0.0.1:{port}"})
edge = network.add_router(
    "edge", origins, {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.0.0.0/8"]}
)
for daemon in (*origins, bootstrap, edge):
    assign_identity(network.binary, daemon)
    daemon.start_process()
wait_until_ready(*origins, bootstrap, edge)
require_success(
    run_studio_command(network.binary, origins, "publish", network.create_source(SIZE_BYTES), NAME)
)
require_condition(
    wait_until(is_new_console_referred, timeout_s=15), "no console was referred before the rotation"
)

network.generate_keys("new-keys")
for daemon in (bootstrap, *origins, edge) if IS_CONTROL else (*origins, edge, bootstrap):
    assign_identity(network.binary, daemon, "new-keys")
    reload_daemon(daemon)
    time.sleep(3)
is_referred = wait_until(is_new_console_referred, timeout_s=45)
report_result(
    is_referred,
    (
        f"a new console is referred to the edge router: {is_referred}; discovery status of the bootstrap "
        f"router: {get_status(bootstrap)['discovery']}"
    ),
)
