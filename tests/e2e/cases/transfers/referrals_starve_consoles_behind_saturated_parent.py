"""Detects this fault: behind a saturated parent, consoles that follow referrals receive nothing for
minutes and exit 3. Pinned consoles all progress.

Expected: no fetch exits 3 with --timeout 40 within 95 s. CONTROL=1 adds the path option `pinned`.
"""

import os
import time
from pathlib import Path

from harness import create_network, mount_tmpfs, report_result, require_condition, require_success, wait_until
from crowd import IS_CONTROL, get_console_address, read_metrics

EDGE_COUNT, CONSOLE_COUNT, DURATION_S = int(os.environ.get("EDGE_COUNT", 10)), 30, 95

network = create_network()
Path("outputs").mkdir()
mount_tmpfs("outputs", 1 << 30)
origins = network.start_origins(2)
for index in range(CONSOLE_COUNT):
    require_success(
        network.publish_file(network.create_source(8_000_000), f"/cilverne/title/{index}", origins)
    ).file_path.unlink()
parent = network.start_router("parent", [network.add_link(origins[0], 6, 30, buffer_ms=100)])
edges = [
    network.start_router(
        f"edge{index}", [parent], {"public-address": "127.0.0.1:{port}", "client-prefix": ["127.1.0.0/16"]}
    )
    for index in range(EDGE_COUNT)
]
require_condition(
    wait_until(lambda: all(edge.get_status()["catalog"]["is_synchronized"] for edge in edges), 10),
    "an edge has no catalog",
)
fetches = []
for index in range(CONSOLE_COUNT):
    path = f"{edges[index % EDGE_COUNT]},source={get_console_address(index)}" + (
        ",pinned" if IS_CONTROL else ""
    )
    fetches.append(
        network.start_fetch(f"/cilverne/title/{index}", [path], Path(f"outputs/{index}"), timeout_s=40)
    )
    time.sleep(0.1)
end_time = time.monotonic() + DURATION_S
while time.monotonic() < end_time and not any(fetch.process.poll() for fetch in fetches):
    time.sleep(5)
    metrics = read_metrics(parent)
    face_count = sum(read_metrics(edge)['rankcast_faces{role="client"}'] for edge in edges)
    print(
        f"{face_count:.0f} client faces; the parent has expedited"
        f" {metrics['rankcast_pit_stalled_entries_total']:.0f} misses, and fetched"
        f" {metrics['rankcast_generations_verified_total']:.0f} generations"
    )
failures = [fetch.wait_for_exit() for fetch in fetches if fetch.process.poll()]
report_result(
    not failures,
    (
        f"expected no failed fetch in {DURATION_S} s, got "
        f"{f'{len(failures)}: {failures[0].format_outcome()}' if failures else 'none'}"
    ),
)
