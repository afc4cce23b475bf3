#!/usr/bin/env python3
"""Times the same updates over 100 Mbit/s with two programs, alternately. The first one publishes."""
import argparse
import os
import shutil
import subprocess
from pathlib import Path

from local_network import LocalNetwork

# The number of files, the size of each, and the new bytes in each.
WORKLOADS = {"small-files": (5000, 20_000, 10_000), "large-files": (4, 150_000_000, 12_000_000)}


def write_versions(directory: Path, file_count: int, size_bytes: int, changed_bytes: int) -> None:
    for index in range(file_count):
        data = os.urandom(size_bytes)
        for version, content in (("1", data), ("2", data[changed_bytes:] + os.urandom(changed_bytes))):
            path = directory / version / str(index // 50) / str(index)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def measure_workload(network: LocalNetwork, name: str, programs: list[Path], repeat_count: int) -> None:
    source = network.directory / name
    write_versions(source, *WORKLOADS[name])
    network.program = programs[0]
    network.publish_version(source / "1", f"/{name}/1", "--compression-level", "1")
    network.publish_version(source / "2", f"/{name}/2", "--compression-level", "1", "--base", f"/{name}/1")
    for program in programs * repeat_count:
        network.program = program
        network.remove_output("output")
        network.fetch_version(f"/{name}/1", "output", source / "1")
        run = network.run_command("fetch", f"/{name}/2", "--via", network.router, "--trust", "publisher.pub",
                                  "--output", "output", "--rate-limit", "100Mbit/s")
        subprocess.run(["diff", "-qr", "-x", ".rankcast-components", source / "2",
                        network.directory / "output"], check=True)
        print(f"{name}, {program}: {run.elapsed_s:.2f} s; {run}", flush=True)
    shutil.rmtree(source)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, nargs=2)
    parser.add_argument("--directory", type=Path, default=Path("."), help="needs 5 GB")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    programs = [program.resolve() for program in arguments.programs]
    with LocalNetwork(programs[0], arguments.directory) as network:
        for name in WORKLOADS:
            measure_workload(network, name, programs, arguments.repeats)


if __name__ == "__main__":
    main()
