"""Finds and removes the links that origins leave in /dev/shm. src/store/witness.cpp has their format."""
import contextlib
import hashlib
import os
from collections.abc import Iterable
from pathlib import Path


def list_witnesses(store_directories: Iterable[Path]) -> list[Path]:
    """Also finds those of the stores that a test has deleted or replaced at these paths."""
    prefixes = tuple(hashlib.sha256(os.fsencode(os.path.abspath(directory / "fingerprint"))).hexdigest()[:32]
                     for directory in store_directories)
    paths = []
    for entry in os.scandir("/dev/shm") if prefixes else []:
        with contextlib.suppress(OSError):  # Other tests replace and remove their links concurrently.
            if entry.name.startswith("rankcast-") and os.readlink(entry).startswith(prefixes):
                paths.append(Path(entry))
    return paths


def remove_witnesses(store_directories: Iterable[Path]) -> None:
    for path in list_witnesses(store_directories):
        path.unlink(missing_ok=True)
