"""Publishes the contents that router_load_benchmark can check; see pattern_catalog.hpp."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from peers import CONTENT_NAME, RANKCAST, Content
from topology import Command, Namespace

GENERATION_BYTES = 256 * 1024
UNIT_OFFSET_BYTES = 16


class PatternContent(Content):
    """`content_count` contents that have about `size_bytes` together. Only the first stays as a file."""

    def __init__(self, directory: Path, size_bytes: int, log_path: Path, binary_path: Path = RANKCAST,
                 content_count: int = 1, is_restricted: bool = False) -> None:
        self.size_bytes = size_bytes
        self.token_options = [f"--issuer-key={directory}/issuer.key"] if is_restricted else []
        self.names = [CONTENT_NAME, *(f"{CONTENT_NAME}-{index}" for index in range(1, content_count))]
        self.pattern_path = directory / "pattern.bin"
        super().__init__(directory, size_bytes, log_path, binary_path, is_restricted)

    def publish_files(self, namespace: Namespace, size_bytes: int) -> None:
        content_bytes = size_bytes // len(self.names)
        unit_bytes = min(content_bytes, GENERATION_BYTES)
        unit_count = content_bytes // unit_bytes
        pattern = os.urandom(unit_bytes + UNIT_OFFSET_BYTES * unit_count * len(self.names))
        self.pattern_path.write_bytes(pattern)

        def publish_content(content_index: int) -> None:
            path = self.path.with_suffix(f".{content_index}") if content_index > 0 else self.path
            with path.open("wb") as file:
                for unit_index in range(content_index * unit_count, (content_index + 1) * unit_count):
                    offset = UNIT_OFFSET_BYTES * unit_index
                    file.write(pattern[offset:offset + unit_bytes])
            self.publish_file(namespace, path, self.names[content_index])
            if path != self.path:
                path.unlink()

        publish_content(0)
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(publish_content, range(1, len(self.names))))

    def prefetch_contents(self, namespace: Namespace, router_address: str) -> None:
        for name in self.names:
            prefetch = namespace.start_process(
                [self.binary_path, "prefetch", name, "--router", router_address, self.network_key_option])
            if prefetch.wait() != 0:
                raise RuntimeError(f"the prefetch of {name} has exited with code {prefetch.returncode}")

    def list_load_arguments(self) -> Command:
        return [*self.names, self.trust_option, f"--pattern-file={self.pattern_path}", *self.token_options]
