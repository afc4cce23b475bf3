#!/usr/bin/python3
"""Times the whole `rankcast publish` command for small files, with local origins that are all named."""
import argparse
import contextlib
import os
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from publish_benchmark import DEFAULT_PROGRAM, run_origin


def measure_latencies(program: Path, origin_count: int, run_count: int, size_bytes: int) -> list[float]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([program, "keygen", directory], check=True, stdout=subprocess.DEVNULL)
        addresses: list[str] = []
        for index in range(origin_count):
            addresses.append(stack.enter_context(run_origin(
                program, directory, f"store{index}", f"--origin-count={origin_count}",
                *(f"--peer={address}" for address in addresses))))
        latencies_s = []
        for index in range(run_count + 1):
            (directory / "source").write_bytes(os.urandom(size_bytes))
            start_time = time.monotonic()
            subprocess.run([program, "publish", "source", f"/bench/{index}", "--quiet", "--key=publisher.key",
                            "--network-key=network.key", *(f"--origin={address}" for address in addresses)],
                           cwd=directory, check=True, stdout=subprocess.DEVNULL)
            latencies_s.append(time.monotonic() - start_time)
    return latencies_s[1:]  # The first publish also starts the network.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--origin-count", type=int, default=2)
    parser.add_argument("--run-count", type=int, default=50)
    parser.add_argument("--size-bytes", type=int, default=1000)
    arguments = parser.parse_args()
    latencies_s = measure_latencies(arguments.program.resolve(), arguments.origin_count, arguments.run_count,
                                    arguments.size_bytes)
    print(f"{arguments.origin_count} origins: median {1000 * statistics.median(latencies_s):.1f} ms, "
          f"range {1000 * min(latencies_s):.1f} to {1000 * max(latencies_s):.1f} ms")


if __name__ == "__main__":
    main()
