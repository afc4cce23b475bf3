"""Detects this fault: with 10% loss in bursts of 8 packets on two hops, fetches of 100 kB take several
times their loss-free time.

Expected: at most 1 of 240 fetches exceeds twice the loss-free median. CONTROL=1 omits the loss.
"""

import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import create_network, mount_tmpfs, report_result, require_condition, require_success, wait_until
from crowd import IS_CONTROL

CONTENT_COUNT, ROUTER_COUNT = 20, 12
MAX_KNOWN_SLOW_COUNT = 4


def measure_fetch_times_s(loss_rate):
    loss = {"loss_rate": loss_rate, "mean_burst_packets": 8}
    uplinks = [network.add_link(origin, 400, 20, **loss) for origin in origins]
    router = network.start_router(f"router{next(network.file_indexes)}", uplinks)
    access_link = network.add_link(router, 100, 40, **loss)
    require_condition(
        wait_until(lambda: is_converged(router), 15), f"{router.label} did not converge in 15 s"
    )
    times_s = [
        require_success(
            network.fetch_name(name, [access_link], Path(f"outputs/{router.label}-{index}"))
        ).elapsed_s
        for index, name in enumerate(names)
    ]
    for child in (access_link, router, *uplinks):
        child.kill_process()
    return times_s


def is_converged(router):
    status = router.get_status()
    return len(status["routes"]) == len(origins) and status["catalog"]["is_synchronized"]


network = create_network()
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 26)
origins = network.start_origins(2)
names = [f"/cilverne/small/{index}" for index in range(CONTENT_COUNT)]
for name in names:
    require_success(network.publish_file(network.create_source(100_000), name, origins))
baseline_s = statistics.median(measure_fetch_times_s(0))
with ThreadPoolExecutor(4) as pool:
    runs = pool.map(measure_fetch_times_s, [0 if IS_CONTROL else 0.1] * ROUTER_COUNT)
    ratios = sorted(time_s / baseline_s for times_s in runs for time_s in times_s)
slow_count = sum(ratio > 2 for ratio in ratios)
# The expected failure must not hide a regression.
require_condition(slow_count <= MAX_KNOWN_SLOW_COUNT, f"{slow_count} fetches exceed the factor of 2")
report_result(
    slow_count <= 1,
    (
        f"expected at most 1 of {len(ratios)} fetches above twice the loss-free {baseline_s:.3f} s, got "
        f"{slow_count} (median ratio {statistics.median(ratios):.2f}, maximum {ratios[-1]:.2f})"
    ),
)
