#!/usr/bin/python3
"""Measures the publisher's time and memory for a large generated tree or file, and for two later versions.

The files are copies of SAMPLE, such as a large executable, each with its own substitution of the byte values.
They thus compress like SAMPLE, and share no chunk. The second version has an edit in every 16 KiB of a
quarter of the data. It needs space for the source and 4 compressed copies, and with --install for the output.
"""
import argparse
import random
from pathlib import Path

from local_network import DEFAULT_PROGRAM, LocalNetwork

EDIT_STRIDE_BYTES = 16384


def create_files(paths: list[Path], size_bytes: int, sample: bytes) -> None:
    remainder = memoryview(b"")
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            while file.tell() < size_bytes:
                remainder = remainder or memoryview(sample.translate(bytes(random.sample(range(256), 256))))
                remainder = remainder[file.write(remainder[:size_bytes - file.tell()]):]


def edit_prefix(path: Path, size_bytes: int) -> None:
    with path.open("r+b", buffering=0) as file:
        for offset in range(0, size_bytes, EDIT_STRIDE_BYTES):
            file.seek(offset)
            file.write(random.randbytes(16))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sample", type=Path, metavar="SAMPLE")
    parser.add_argument("--size-bytes", type=int, default=20_000_000_000)
    parser.add_argument("--file-count", type=int, default=200_000, help="1 publishes a file, not a directory")
    parser.add_argument("--install", action="store_true", help="also fetch each version, and compare it")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    arguments = parser.parse_args()
    file_bytes = arguments.size_bytes // arguments.file_count
    with LocalNetwork(arguments.program, arguments.directory) as network:
        source = network.directory / "source"

        def measure_version(description: str, name: str, option: str) -> None:
            print(f"publish {description}:", network.publish_version(source, name, option), flush=True)
            if arguments.install:
                print("  fetch:", network.fetch_version(name, "output", source), flush=True)

        paths = [source / f"Content/Environment/Props{index // 100}/T_{random.getrandbits(48):x}_Color.uasset"
                 for index in range(arguments.file_count)]
        paths = paths if len(paths) > 1 else [source]
        create_files(paths, file_bytes, arguments.sample.read_bytes())
        measure_version("the first version", "/0", "--compression-level=9")
        for path in paths[::4]:
            edit_prefix(path, file_bytes if len(paths) > 1 else file_bytes // 4)
        measure_version("a changed quarter", "/1", "--base=/0")
        edit_prefix(paths[0], 1)
        measure_version("one small edit", "/2", "--base=/1")


if __name__ == "__main__":
    main()
