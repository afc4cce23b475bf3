"""Detects this fault: with 10% independent loss, one console's 30 MB fetch through a router with a 2 MiB
cache takes 2.4 times its loss-free time.

Expected: the median of three fetches is at most twice the loss-free time with the same cache. CONTROL=1
uses a cache of 256 MiB.
"""

import statistics
from concurrent.futures import ThreadPoolExecutor

from harness import NAME, create_network, report_result, require_condition, require_success, wait_until
from crowd import IS_CONTROL


def measure_fetch_s(loss_rate):
    uplink = network.add_link(origins[0], 400, 20, loss_rate=loss_rate)
    router = network.start_router(
        f"router{next(network.file_indexes)}", [uplink], {"cache-size": "256MiB" if IS_CONTROL else "2MiB"}
    )
    access_link = network.add_link(router, 300, 200, loss_rate=loss_rate)
    require_condition(
        wait_until(lambda: router.get_status()["catalog"]["is_synchronized"], 15),
        f"{router.label} has no catalog",
    )
    return require_success(network.fetch_name(NAME, [access_link])).elapsed_s


network = create_network()
origins = network.start_origins(2)
network.publish_content(30_000_000, origins)
with ThreadPoolExecutor(3) as pool:
    baseline_s = statistics.median(pool.map(measure_fetch_s, [0] * 3))
    ratios = sorted(elapsed_s / baseline_s for elapsed_s in pool.map(measure_fetch_s, [0.1] * 3))
report_result(
    ratios[1] <= 2,
    (
        f"expected at most 2x the loss-free {baseline_s:.1f} s, got"
        f" {' '.join(f'{ratio:.2f}' for ratio in ratios)}"
    ),
)
