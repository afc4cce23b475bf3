#!/usr/bin/python3
"""Measures a router's peak RSS while its cache fills with objects of one size after another.

RANKCAST_BUILD_DIRECTORY selects the programs.
"""
import argparse
import contextlib
import io
import re
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parents[2] / path) for path in (".", "tests/e2e")]
from harness import Network  # type: ignore[import]  # noqa: E402

CACHE_BYTES = 256 << 20


def read_memory_ratio(process_id: int, field_name: str) -> float:
    match = re.search(rf"{field_name}:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())
    assert match
    return int(match[1]) * 1024 / CACHE_BYTES


def measure_phases(network: Network, object_sizes: list[int], idle_time_s: float) -> None:
    network.start_origins()
    router = network.start_router("--cache-size", CACHE_BYTES)

    def publish_and_fetch(size_bytes: int) -> None:
        network.fetch_content(network.publish_content(size_bytes), [router])

    for size_bytes in object_sizes:
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(publish_and_fetch, [size_bytes] * round(1.2 * CACHE_BYTES / size_bytes)))
        if size_bytes == object_sizes[-1]:
            time.sleep(idle_time_s)
        print(f"after objects of {size_bytes:,} bytes: RSS / cache size "
              f"{read_memory_ratio(router.popen.pid, 'VmRSS'):.2f}, "
              f"peak {read_memory_ratio(router.popen.pid, 'VmHWM'):.2f}, "
              f"CPU {router.get_metric('process_cpu_seconds_total'):.1f} s", file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("object_sizes", type=int, nargs="+", metavar="BYTES", help="one per phase")
    parser.add_argument("--idle-time", type=float, default=0, metavar="SECONDS",
                        help="time in which the kernel can refill huge pages before the last sample")
    arguments = parser.parse_args()
    # Network prints the log of every process to stdout.
    with (contextlib.redirect_stdout(io.StringIO()), tempfile.TemporaryDirectory() as directory,
          Network(Path(directory)) as network):
        measure_phases(network, arguments.object_sizes, arguments.idle_time)


if __name__ == "__main__":
    main()
