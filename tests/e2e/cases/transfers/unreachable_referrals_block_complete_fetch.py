"""Detects this fault: in a region that is partitioned from the origins, fetches receive and verify every
byte from a warm router, and then exit 3.

Expected: each fetch exits 0 within 10 s, as it does in 0.1 s with the path option `pinned`. CONTROL=1
omits the partition.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from crowd import IS_CONTROL, get_console_address, load_firewall_rules

REMOTE_ROUTER_COUNT, REGIONAL_ROUTER_COUNT, CONSOLE_COUNT, MAX_FETCH_TIME_S = 32, 8, 8, 10


def start_announced_router(label, peers, client_prefix):
    return network.start_router(
        label, peers, {"public-address": "127.0.0.1:{port}", "client-prefix": [client_prefix]}
    )


def run_fetch(index):
    return network.fetch_name(
        NAME, [f"{regional_routers[0]},source={get_console_address(index)}"], timeout_s=60
    )


network = create_network()
origins = network.start_origins(4)
publish = network.publish_content(2_000_000, origins)
remote_routers = [
    start_announced_router(f"remote{index}", origins, "198.51.100.0/24")
    for index in range(REMOTE_ROUTER_COUNT)
]
regional_routers = []
for index in range(REGIONAL_ROUTER_COUNT):
    regional_routers.append(
        start_announced_router(f"regional{index}", [*regional_routers, *remote_routers[:2]], "127.1.0.0/16")
    )
for router in regional_routers:
    require_condition(
        wait_until(
            lambda: router.get_status()["discovery"]["announced_router_count"]
            == REMOTE_ROUTER_COUNT + REGIONAL_ROUTER_COUNT,
            10,
        ),
        f"{router.label} lacks announcements",
    )
    require_success(network.fetch_name(NAME, [f"{router},pinned"]))

if not IS_CONTROL:
    outer_ports = f"{origins[0].port}-{remote_routers[-1].port}"
    load_firewall_rules(
        f"th dport {outer_ports} th sport != {outer_ports} drop\n"
        f"th sport {outer_ports} th dport != {outer_ports} drop"
    )
time.sleep(3)
pinned_fetch = require_success(network.fetch_name(NAME, [f"{regional_routers[0]},pinned"]))
with ThreadPoolExecutor(CONSOLE_COUNT) as pool:
    fetches = sorted(pool.map(run_fetch, range(CONSOLE_COUNT)), key=lambda fetch: fetch.elapsed_s)
print(fetches[-1].format_outcome())
failure_count = sum(fetch.sha256 != publish.sha256 for fetch in fetches)
report_result(
    failure_count == 0 and fetches[-1].elapsed_s <= MAX_FETCH_TIME_S,
    (
        f"expected {CONSOLE_COUNT} fetches within {MAX_FETCH_TIME_S} s (a pinned path takes"
        f" {pinned_fetch.elapsed_s:.1f} s), got {failure_count} failures, and times of"
        f" {' '.join(f'{fetch.elapsed_s:.1f}' for fetch in fetches)} s"
    ),
)
