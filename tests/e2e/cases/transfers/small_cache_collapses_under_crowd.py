"""Detects this fault: a router whose cache is far below 1 MiB per console leaves fetches unfinished,
although its links are idle.

Expected: every fetch completes within --deadline 30. CONTROL=1 uses a cache of 256 MiB.
"""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import create_network, mount_tmpfs, report_result, require_success
from crowd import IS_CONTROL, get_console_address, read_metrics

CONSOLE_COUNT, CONTENT_COUNT = 60, 60


def run_fetch(index):
    time.sleep(index * 0.03)
    return network.fetch_name(
        f"/cilverne/title/{index % CONTENT_COUNT}",
        [f"{router},source={get_console_address(index // 20)}"],
        Path(f"outputs/{index}"),
        ["--rate-limit", "2Mbit/s", "--deadline", 30],
        timeout_s=15,
    )


network = create_network()
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 30)
origins = network.start_origins(2)
hashes = [
    require_success(
        network.publish_file(network.create_source(3_000_000), f"/cilverne/title/{index}", origins)
    ).sha256
    for index in range(CONTENT_COUNT)
]
router = network.start_router("edge", origins, {"cache-size": "256MiB" if IS_CONTROL else "5MiB"})
with ThreadPoolExecutor(CONSOLE_COUNT) as pool:
    fetches = list(pool.map(run_fetch, range(CONSOLE_COUNT)))
failures = [fetch for index, fetch in enumerate(fetches) if fetch.sha256 != hashes[index % CONTENT_COUNT]]
for fetch in failures[:3]:
    print(fetch.format_outcome())
print("pinned_memory drops:", int(read_metrics(router)['rankcast_drops_total{reason="pinned_memory"}']))
times_s = [fetch.elapsed_s for fetch in fetches]
report_result(
    not failures,
    (
        f"expected {CONSOLE_COUNT} complete fetches, got {CONSOLE_COUNT - len(failures)} "
        f"(median {statistics.median(times_s):.1f} s, maximum {max(times_s):.1f} s)"
    ),
)
