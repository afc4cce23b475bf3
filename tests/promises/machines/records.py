"""A machine's record: one file of JSON lines per boot, because each boot has its own monotonic clock."""
import dataclasses
import json
import os
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .deployment import Settings

Row = dict[str, Any]

# A crash of the machine ends its processes one by one. A recorder that outlives a child by this time was
# not crashing, so the child's exit is the product's.
CRASH_DELAY_S = 1


@dataclass
class Record:
    node: str
    rows: list[tuple[str, Row]]

    def find_rows(self, kind: str) -> list[Row]:
        return [row for row_kind, row in self.rows if row_kind == kind]


def read_records(directory: Path) -> list[Record]:
    """Ignores an unterminated last line, which a power loss can leave."""
    return [Record(path.name.split(".")[0], [json.loads(line) for line in path.read_text().split("\n")[:-1]])
            for path in sorted(directory.rglob("*.jsonl"))]


class Recorder:
    def __init__(self, directory: Path, node: str, settings: Settings) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.run_id = uuid.uuid4().hex[:8]
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._descriptor = os.open(directory / f"{node}.{boot_id}.jsonl",
                                   os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        self.write_row("settings", dataclasses.asdict(settings))

    def write_row(self, kind: str, row: Row, is_durable: bool = True) -> None:
        os.write(self._descriptor, f"{json.dumps([kind, row], separators=(',', ':'))}\n".encode())
        if is_durable:
            os.fdatasync(self._descriptor)
