"""Generates a directory like a game's, and a second version of it."""
import os
import random
import subprocess
from pathlib import Path

ARCHIVE_COUNT = 4
MEDIUM_FILE_BYTES = 400_000
SMALL_FILE_BYTES = 10_000


def write_random_file(path: Path, size_bytes: int) -> None:
    """Writes an AES-CTR key stream, which is several times as fast as the random module."""
    with path.open("wb") as file:
        subprocess.run(f"head -c {size_bytes} /dev/zero | openssl enc -aes-128-ctr -K {os.urandom(16).hex()} "
                       f"-iv {'0' * 32}", shell=True, check=True, stdout=file)


def create_tree(root: Path, size_bytes: int, sample: bytes) -> None:
    """70% of the bytes are incompressible archives, 20% medium files and 10% small ones.

    The files are parts of `sample` with substituted byte values, so they compress like it and share no chunk.
    """
    rng, remainder = random.Random(1), memoryview(b"")
    (root / "paks").mkdir(parents=True)
    for index in range(ARCHIVE_COUNT):
        write_random_file(root / f"paks/chunk{index}.pak", int(0.7 * size_bytes / ARCHIVE_COUNT))
    for directory, share, mean_bytes in (("assets", 0.2, MEDIUM_FILE_BYTES),
                                         ("scripts", 0.1, SMALL_FILE_BYTES)):
        for index in range(int(share * size_bytes / mean_bytes)):
            path = root / f"{directory}/{index // 100}/{rng.getrandbits(48):x}.bin"
            file_bytes = 64 + int(rng.expovariate(1 / mean_bytes))
            if len(remainder) < file_bytes:
                remainder = memoryview(sample.translate(bytes(rng.sample(range(256), 256))))
            path.parent.mkdir(parents=True, exist_ok=True)
            remainder = remainder[path.write_bytes(remainder[:file_bytes]):]


def edit_tree(root: Path) -> None:
    """Replaces 1 MB of every 20 MB in half of the archives, and 64 bytes in 5% of the other files."""
    rng = random.Random(2)
    for index in range(0, ARCHIVE_COUNT, 2):
        with (root / f"paks/chunk{index}.pak").open("r+b") as file:
            for offset in range(0, os.fstat(file.fileno()).st_size - 1_000_000, 20_000_000):
                file.seek(offset)
                file.write(rng.randbytes(1_000_000))
    paths = sorted(root.rglob("*.bin"))
    for path in rng.sample(paths, len(paths) // 20):
        with path.open("r+b") as file:
            file.write(rng.randbytes(64))
