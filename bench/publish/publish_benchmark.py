#!/usr/bin/python3
"""Times a publish to two local origins, alternately with its reference on the same disk.

The reference is the time to hash the file, plus the time to write and fsync two copies in parallel.
Needs free disk space of three times --size-bytes.
"""
import argparse
import contextlib
import filecmp
import hashlib
import os
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

CHUNK_BYTES = 1 << 20
DEFAULT_PROGRAM = Path(__file__).resolve().parents[2] / "build/bin/rankcast"


def create_source(path: Path, size_bytes: int) -> None:
    with path.open("wb") as file:
        for offset in range(0, size_bytes, CHUNK_BYTES):
            file.write(os.urandom(min(CHUNK_BYTES, size_bytes - offset)))
        os.fsync(file.fileno())


def measure_reference(source_path: Path, directory: Path) -> float:
    start_time = time.monotonic()
    with source_path.open("rb") as file:
        hashlib.file_digest(file, "sha256")
    hash_time_s = time.monotonic() - start_time
    copy_command = ["dd", f"if={source_path}", f"bs={CHUNK_BYTES}", "conv=fsync", "status=none"]
    for process in [subprocess.Popen([*copy_command, f"of={directory / name}"]) for name in "ab"]:
        if process.wait() != 0:
            raise RuntimeError(f"dd exited with code {process.returncode}")
    total_time_s = time.monotonic() - start_time
    print(f"reference: {total_time_s:.2f} s, of which hashing {hash_time_s:.2f} s", flush=True)
    return total_time_s


def wait_and_report(role: str, process: subprocess.Popen[str]) -> None:
    _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise RuntimeError(f"the {role} ended with wait status {status}")
    print(f"  {role}: {usage.ru_utime:.1f} s user, {usage.ru_stime:.1f} s system, "
          f"peak RSS {usage.ru_maxrss / 1024:.0f} MiB")


@contextlib.contextmanager
def run_origin(program: Path, directory: Path, store_name: str, *arguments: str) -> Iterator[str]:
    """Yields the origin's address."""
    process = subprocess.Popen(
        [program, "origin", "--listen", "127.0.0.1:0", "--store", store_name, "--trust", "publisher.pub",
         "--network-key", "network.key", "--log-level", "error", *arguments],
        cwd=directory, stdout=subprocess.PIPE, text=True)
    try:
        assert process.stdout
        yield re.findall(r"listening on (\S+)", process.stdout.readline())[0]
    finally:
        process.terminate()
        wait_and_report("origin", process)


def measure_publish(program: Path, source_path: Path, directory: Path) -> float:
    subprocess.run([program, "keygen", directory], check=True, stdout=subprocess.DEVNULL)
    with run_origin(program, directory, "a") as first_address, \
            run_origin(program, directory, "b", "--peer", first_address) as second_address:
        start_time = time.monotonic()
        wait_and_report("publisher", subprocess.Popen(
            [program, "publish", source_path, "/benchmark", "--origin", first_address, "--origin",
             second_address, "--key", "publisher.key", "--network-key", "network.key", "--quiet"],
            cwd=directory, stdout=subprocess.DEVNULL, text=True))
        total_time_s = time.monotonic() - start_time
    copies = directory.glob("*/content/*.data")
    if [filecmp.cmp(source_path, path, shallow=False) for path in copies] != [True, True]:
        raise RuntimeError("the stores do not hold two identical copies of the source")
    print(f"publish with {program}: {total_time_s:.2f} s", flush=True)
    return total_time_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="*", type=Path, default=[DEFAULT_PROGRAM], help="builds to compare")
    parser.add_argument("--size-bytes", type=int, default=6_000_000_000)
    parser.add_argument("--run-count", type=int, default=3)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    arguments = parser.parse_args()
    ratios: dict[Path, list[float]] = {program.resolve(): [] for program in arguments.programs}
    with tempfile.TemporaryDirectory(dir=arguments.directory.resolve()) as root_directory:
        source_path = Path(root_directory) / "source"
        create_source(source_path, arguments.size_bytes)
        for _ in range(arguments.run_count):
            with tempfile.TemporaryDirectory(dir=root_directory) as directory:
                reference_time_s = measure_reference(source_path, Path(directory))
            for program, values in ratios.items():
                with tempfile.TemporaryDirectory(dir=root_directory) as directory:
                    values.append(measure_publish(program, source_path, Path(directory)) / reference_time_s)
    for program, values in ratios.items():
        print(f"{program}: publish / reference: median {statistics.median(values):.2f}, "
              f"range {min(values):.2f} to {max(values):.2f}")


if __name__ == "__main__":
    main()
