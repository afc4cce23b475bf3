"""Measures the start of a router with a full disk index, and the pauses of its workers at an unpublish.

Run it with bench/peers/run_script. The index has records without data, all of the first content.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path

from measure_router import ROUTER_ADDRESS, read_pause_counts, run_command, start_router, subtract_figures
from pattern_content import GENERATION_BYTES, PatternContent
from peers import ORIGIN_ADDRESSES
from topology import Namespace

INDEX_HEADER_BYTES = 12
CONTENT_ID_BYTES = 32
GENERATION_INDEX_BYTES = 4
USED_SLOT_COUNT = 64
SETTLE_S = 3


def fill_index(path: Path, slot_count: int) -> None:
    with path.open("r+b") as file:
        file.seek(INDEX_HEADER_BYTES)
        content_id = file.read(CONTENT_ID_BYTES)
        file.seek(INDEX_HEADER_BYTES + USED_SLOT_COUNT * (CONTENT_ID_BYTES + GENERATION_INDEX_BYTES))
        file.writelines(content_id + index.to_bytes(GENERATION_INDEX_BYTES, "big")
                        for index in range(USED_SLOT_COUNT, slot_count))


def measure_unpublish(namespace: Namespace, content: PatternContent, arguments: argparse.Namespace) -> None:
    for index, address in enumerate(ORIGIN_ADDRESSES):
        content.start_origin(namespace, address, content.directory / f"store{index}")
    disk_bytes = arguments.disk_gib << 30
    options = ["--threads=2", f"--cache-size={disk_bytes // 400}", f"--disk-cache={content.directory}/disk",
               f"--disk-cache-size={disk_bytes}"]
    router = start_router(namespace, content, ROUTER_ADDRESS, ORIGIN_ADDRESSES, options)
    content.prefetch_contents(namespace, ROUTER_ADDRESS)
    time.sleep(SETTLE_S)
    router.terminate()
    router.wait()
    fill_index(content.directory / "disk/rankcast-cache.index", disk_bytes // GENERATION_BYTES)
    start_time = time.monotonic()
    start_router(namespace, content, ROUTER_ADDRESS, ORIGIN_ADDRESSES, options)
    print(f"start: {time.monotonic() - start_time:.1f} s")
    time.sleep(SETTLE_S)
    for label, name in zip(("small content", "content that fills the index"), reversed(content.names)):
        initial_counts = read_pause_counts(namespace)
        run_command(namespace, [content.binary_path, "unpublish", name, content.network_key_option,
                                f"--key={content.directory}/publisher.key",
                                *(f"--origin={address}" for address in ORIGIN_ADDRESSES)])
        time.sleep(arguments.duration_s)
        print(f"{label}: {subtract_figures(read_pause_counts(namespace), initial_counts)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk-gib", type=int, default=4096)
    parser.add_argument("--duration-s", type=float, default=15, help="of the observation of each unpublish")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="rankcast-bench-") as directory, contextlib.ExitStack() as stack:
        content = PatternContent(Path(directory, "content"), 2 * GENERATION_BYTES, Path(os.devnull),
                                 content_count=2)
        measure_unpublish(Namespace(stack, Path(os.devnull)), content, arguments)


if __name__ == "__main__":
    main()
