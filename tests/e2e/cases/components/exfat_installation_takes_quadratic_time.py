"""An installation stages all files in one directory, which takes quadratic time where directories are linear
lists.

Promises: docs/updates.md (a version can have 2,000,000 entries, and installs on every platform, exFAT
included).
Trigger: a version with 16,000 files, 50 per directory, is installed on exFAT, as on the memory card of a
console.
Expected: the file system's driver needs at most 2.5 times as much CPU time per file as for 2,000 files.

With CONTROL=1, both versions have 2,000 files. The case needs a loop device and exfat-fuse.
It runs only with RANKCAST_MANUAL_CASES=1, because its data is too large for CI.
"""

import os
from pathlib import Path

from harness import create_network, report_result, require_success
from outputs import Volume
from sizes import IS_CONTROL, create_memory_directory, measure_fetch, measure_publish
from sizes import start_origins_in_memory
from trees import create_tree


def get_driver_cpu_time_s():
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        name, _, fields = path.read_text().rpartition(")")
        if "exfat" in name:
            tick_count += sum(map(int, fields.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_installation(label, file_count):
    """Returns the driver's CPU time per file in milliseconds, and the command."""
    files = {f"assets{index // 50}/{index}.dat": b"%d" % index for index in range(file_count)}
    require_success(
        measure_publish(network, origins, create_tree(directory / label, files), f"/game/{label}")
    )
    volume = Volume("exfat", label, size_bytes=200 << 20, format_options="-c 4K", image_directory=directory)
    start_cpu_s = get_driver_cpu_time_s()
    fetch = measure_fetch(network, origins[0], f"/game/{label}", volume.directory / "game", kill_after_s=180)
    return (get_driver_cpu_time_s() - start_cpu_s) * 1000 / file_count, fetch


network = create_network()
origins = start_origins_in_memory(network, 2)
directory = create_memory_directory("memory", 1 << 30)
large_count = 2000 if IS_CONTROL else 16_000
small_cost_ms, small_fetch = measure_installation("small", 2000)
require_success(small_fetch)
large_cost_ms, large_fetch = measure_installation("large", large_count)
report_result(
    large_fetch.exit_code == 0 and large_cost_ms <= 2.5 * small_cost_ms,
    (
        f"2000 files: {small_fetch.elapsed_s:.1f} s, {small_cost_ms:.2f} ms of the driver per file;"
        f" {large_count} files: {large_cost_ms:.2f} ms per file, {large_fetch.format_outcome()}"
    ),
)
