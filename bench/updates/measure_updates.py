#!/usr/bin/python3
"""Measures the bytes, time and memory of directory trees and their updates. It compares every output.

A DATASET is a directory with the versions 0, 1 and 2, such as those that fetch_datasets creates.
"""
import argparse
import concurrent.futures
import random
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from local_network import DEFAULT_PROGRAM, SLICE_BYTES, LocalNetwork


def publish_history(network: LocalNetwork, dataset: Path, *last_arguments: str) -> None:
    print("publish 0:", network.publish_version(dataset / "0", "/0"))
    print("publish 1:", network.publish_version(dataset / "1", "/1", "--base=/0"))
    print("publish 2:", network.publish_version(dataset / "2", "/2", "--base=/1", *last_arguments))


def measure_fresh_install(network: LocalNetwork, name: str, source: Path) -> None:
    network.publish_version(source, f"{name}-repacked")
    runs = []
    for fetched_name in (name, f"{name}-repacked"):
        runs.append(network.fetch_version(fetched_name, "fresh", source))
        network.remove_output("fresh")
    ratio = runs[0].get_payload_bytes() / runs[1].get_payload_bytes()
    print(f"fresh install of {name}: {runs[0]}; {ratio:.3f} times a full repack")


def list_files(root: Path) -> list[Path]:
    return sorted(path for path in root.rglob("*") if not path.is_symlink() and path.is_file())


def edit_files(root: Path, edit_count: int, size_bytes: int, generator: random.Random, inserts: bool) -> None:
    """Each byte of the tree is equally likely to be edited."""
    paths = list_files(root)
    for path in generator.choices(paths, [path.stat().st_size for path in paths], k=edit_count):
        data = bytearray(path.read_bytes())
        offset = generator.randrange(len(data))
        data[offset:offset + (0 if inserts else size_bytes)] = generator.randbytes(size_bytes)
        path.write_bytes(data)


def measure_sizes(network: LocalNetwork, dataset: Path) -> None:
    """Updates from each earlier version, a repair, a fresh install, and a 1 kB insertion."""
    publish_history(network, dataset)
    for version in "01":
        network.remove_output("output")
        network.fetch_version(f"/{version}", "output", dataset / version)
        print(f"update from {version}:", network.fetch_version("/2", "output", dataset / "2"))
    edit_files(network.directory / "output", 5, 4096, random.Random(1), inserts=False)
    print("repair of 5 ranges:", network.fetch_version("/2", "output", dataset / "2"))
    measure_fresh_install(network, "/2", dataset / "2")
    source = shutil.copytree(dataset / "2", network.directory / "source", symlinks=True)
    edit_files(source, 1, 1000, random.Random(2), inserts=True)
    print("publish a 1 kB insertion:", network.publish_version(source, "/3", "--base=/2"))
    print("update to it:", network.fetch_version("/3", "output", source))


def measure_two_bases(network: LocalNetwork, dataset: Path) -> None:
    """An update from version 0, with a delta from it."""
    publish_history(network, dataset, "--base=/0")
    network.fetch_version("/0", "output", dataset / "0")
    print("update from 0:", network.fetch_version("/2", "output", dataset / "2"))


def measure_history(network: LocalNetwork, dataset: Path) -> None:
    """50 versions, each with 100 edits of 20 kB."""
    source = shutil.copytree(dataset / "2", network.directory / "source", symlinks=True)
    generator = random.Random(3)
    network.publish_version(source, "/0")
    stored_bytes = 0
    for version in range(1, 51):
        edit_files(source, 100, 20_000, generator, inserts=version % 4 == 0)
        run = network.publish_version(source, f"/{version}", f"--base=/{version - 1}")
        stored_bytes += run.report["stored_bytes"]
        if version % 10 == 0:
            measure_fresh_install(network, f"/{version}", source)
    print(f"{stored_bytes / 50e6:.1f} MB stored per version; last publish: {run}")


def measure_upstream_bytes(network: LocalNetwork, update_console: Callable[[int], int], console_count: int,
                           concurrency: int) -> float:
    """Returns the bytes that a new router fetches."""
    network.router, network.router_admin = network.start_daemon("router")
    with concurrent.futures.ThreadPoolExecutor(concurrency) as pool:
        console_bytes = sum(pool.map(update_console, range(console_count)))
    upstream_bytes = network.get_router_metric("rankcast_slices_received_total") * SLICE_BYTES
    print(f"{console_count} consoles: {console_bytes / 1e6:.1f} MB; router: {upstream_bytes / 1e6:.1f} MB")
    return upstream_bytes


def measure_crowd(network: LocalNetwork, dataset: Path) -> None:
    """100 consoles, 20 at a time, update from three versions through a cold router."""
    publish_history(network, dataset)
    source = shutil.copytree(dataset / "2", network.directory / "source", symlinks=True)
    edit_files(source, 100, 20_000, random.Random(4), inserts=True)
    network.publish_version(source, "/3", "--base=/2")

    def update_console(index: int) -> int:
        output_name = f"console-{index}"
        shutil.copytree(dataset / str(index % 3), network.directory / output_name, symlinks=True)
        run = network.fetch_version("/3", output_name, source)
        network.remove_output(output_name)
        return run.get_payload_bytes()

    distinct_bytes = measure_upstream_bytes(network, update_console, 3, 1)
    copy_count = measure_upstream_bytes(network, update_console, 100, 20) / distinct_bytes
    print(f"{copy_count:.3f} copies of the distinct generations")


def measure_release_night(network: LocalNetwork, dataset: Path) -> None:
    """A preload from two versions back, a fixed build, a skipped version and a rollback."""
    publish_history(network, dataset, "--embargo")
    network.fetch_version("/0", "old", dataset / "0")
    network.copy_output("old", "output")
    print("preload of 2 over 0:", network.run_fetch("/2", "output", "--preload"))
    fixed = shutil.copytree(dataset / "2", network.directory / "fixed", symlinks=True)
    edit_files(fixed, 1, 1000, random.Random(2), inserts=True)
    print("publish a fix:", network.publish_version(fixed, "/3", "--base=/2", "--embargo"))
    print("preload of the fix:", network.run_fetch("/3", "output", "--preload"))
    for name in ("/2", "/3"):
        network.change_name("release", name)
    print("its installation:", network.fetch_version("/3", "output", fixed))
    print("rollback of the fix:", network.fetch_version("/2", "output", dataset / "2"))
    print("the fix again:", network.fetch_version("/3", "output", fixed))
    network.copy_output("old", "output")
    print("chain from 0 to 2:", network.fetch_version("/2", "output", dataset / "2"))
    network.copy_output("output", "new")
    print("rollback to 1:", network.fetch_version("/1", "output", dataset / "1"))
    print("update from 1 to 2:", network.fetch_version("/2", "output", dataset / "2"))
    network.publish_version(dataset / "1", "/4", "--base=/2")
    print("direct delta from 2 to 1:", network.fetch_version("/4", "output", dataset / "1"))
    print("update from 0 to 1:", network.fetch_version("/1", "old", dataset / "1"))


def measure_indirect_routes(network: LocalNetwork, dataset: Path) -> None:
    """A rollback of a fix and its version, one of a copied installation, a sibling, and a bridge."""
    publish_history(network, dataset)
    fixed = shutil.copytree(dataset / "2", network.directory / "fixed", symlinks=True)
    edit_files(fixed, 1, 1000, random.Random(2), inserts=True)
    print("publish a fix:", network.publish_version(fixed, "/3", "--base=/2"))
    network.fetch_version("/3", "new", fixed)
    for version in "10":
        network.copy_output("new", "output")
        print(f"rollback of the fix to {version}:",
              network.fetch_version(f"/{version}", "output", dataset / version))
    network.remove_output("output")
    shutil.copytree(dataset / "2", network.directory / "output", symlinks=True)
    print("rollback of a copy of 2 to 1:", network.run_fetch("/1", "output"))
    subprocess.run([network.program, "verify", "output", "/1", "--via", network.router, "--trust",
                    "publisher.pub"], cwd=network.directory, check=True)
    network.publish_version(fixed, "/2.1", "--base=/1")
    network.remove_output("output")
    network.fetch_version("/2", "output", dataset / "2")
    print("from 2 to its sibling with the fix:", network.fetch_version("/2.1", "output", fixed))
    network.change_name("unpublish", "/2")
    print("publish a bridge:", network.publish_version(fixed, "/3", "--base=/1"))
    print("rollback over the bridge:", network.fetch_version("/1", "new", dataset / "1"))
    print("update over the bridge:", network.fetch_version("/3", "new", fixed))
    for version in "10":
        network.publish_version(dataset / version, f"/4.{version}", "--base=/3")
        network.copy_output("new", "output")
        print(f"direct delta from the fix to {version}:",
              network.fetch_version(f"/4.{version}", "output", dataset / version))


def measure_rollback_crowd(network: LocalNetwork, dataset: Path) -> None:
    """100 consoles, 5 at a time, roll back through a cold router after the unpublish of their version."""
    publish_history(network, dataset)
    network.fetch_version("/2", "new", dataset / "2")
    network.change_name("unpublish", "/2")

    def roll_back_console(index: int) -> int:
        network.copy_output("new", f"console-{index}")
        run = network.fetch_version("/1", f"console-{index}", dataset / "1")
        network.remove_output(f"console-{index}")
        return run.get_payload_bytes()

    distinct_bytes = measure_upstream_bytes(network, roll_back_console, 1, 1)
    print(f"{measure_upstream_bytes(network, roll_back_console, 100, 5) / distinct_bytes:.3f} copies")


CASES = {"sizes": measure_sizes, "two-bases": measure_two_bases, "history": measure_history,
         "crowd": measure_crowd, "release-night": measure_release_night,
         "indirect-routes": measure_indirect_routes, "rollback-crowd": measure_rollback_crowd}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES,
                        help=" ".join(f"{name}: {function.__doc__}" for name, function in CASES.items()))
    parser.add_argument("datasets", nargs="+", type=Path, metavar="DATASET")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    arguments = parser.parse_args()
    for dataset in arguments.datasets:
        print(f"== {dataset.name}", flush=True)
        with LocalNetwork(arguments.program, arguments.directory) as network:
            CASES[arguments.case](network, dataset.resolve())


if __name__ == "__main__":
    main()
