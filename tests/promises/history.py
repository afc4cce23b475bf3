"""The record of one run. Times are seconds on the monotonic clock."""
import dataclasses
import json
import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

EXIT_UNAVAILABLE = 3
EXIT_NOT_FOUND = 4
EXIT_UNTRUSTED = 5
EXIT_LOCAL_ERROR = 6
EXIT_CONFLICT = 7
EXIT_NOT_ENTITLED = 8

TreeState = dict[str, str]  # The type and the SHA-256 or link target of each relative path.


@dataclass
class Operation:
    """One run of the `rankcast` command `kind`."""

    kind: str
    name: str  # The prefix for list and purge.
    targets: list[str]  # The origins or edge routers that the command names.
    phase: str = "faults"
    client: str = "client"  # The node that runs a command that names edge routers.
    command: list[str] = field(default_factory=list)
    options: list[str] = field(default_factory=list)  # Further arguments of a client's command.
    is_key_trusted: bool = True
    has_secondary_key: bool = False  # An unpublish signs with that key, and a client also trusts it.
    clock_offset_s: int = 0
    expected_exit_code: int | None = None  # Set where the workload leaves only one correct outcome.
    timeout_s: float = 60
    deadline_s: float = math.inf
    start_s: float = 0
    end_s: float = 0
    exit_code: int = 0  # Negative for a signal.
    message: str = ""
    report: dict[str, Any] = field(default_factory=dict)  # The --json object.
    interruption: str = ""  # The name of the signal that was sent, or "hang".
    resume_s: float = 0  # The time of SIGCONT.
    sha256: str | None = None  # Of the published file, or of the output after the exit.

    # Only for publish: the origins that have the bytes in their store after the exit.
    stored_on: list[str] = field(default_factory=list)
    confirmed_by: list[str] = field(default_factory=list)

    # Only for fetch.
    content_id: str = ""  # Of a fetch of NAME@CONTENT_ID.
    previous_sha256: str | None = None
    observed_sha256s: list[str | None] = field(default_factory=list)  # One per change of the output path.
    progress_times_s: list[float] = field(default_factory=list)  # Changes of the staging file.
    longest_poll_interval_s: float = 0  # Shows an overloaded machine. It excuses no violation.
    has_staged_data: bool = False  # Whether a nonempty staging file existed at the start.
    staged_bytes: int = 0  # The size of the correct generations in the staging file at the start.
    reusable_bytes: int = 0  # The same for the previous output.
    other_files: list[str] = field(default_factory=list)  # Beside the output after the exit.

    # Only in the access profile.
    token: str = ""  # "valid", "missing", "expired", "other_console" or "other_prefix".
    has_mirror: bool = False

    # Only in the releases and components profiles.
    output: str = ""
    release_s: float = 0  # The time of `release --at`.
    files: TreeState = field(default_factory=dict)  # Of the source, or of the output after the exit.
    changed_paths: list[str] = field(default_factory=list)  # By the player, while the command ran.
    lost_paths: list[str] = field(default_factory=list)  # The player's files that no longer exist.
    readable_names: list[str] = field(default_factory=list)  # Versions with plaintext on the console's disk.


@dataclass
class Fault:
    kind: str
    target: str  # A node, a link as "NODE-NODE", or "network".
    start_s: float
    end_s: float = math.inf


@dataclass
class DaemonExit:
    node: str
    time_s: float
    exit_code: int
    expected_code: int | None  # None if nothing has stopped the daemon.


@dataclass
class StoreSnapshot:
    """The hashes of an origin's data files, after the faults have ended and replication has had time."""

    origin: str
    time_s: float
    sha256s: list[str]


@dataclass
class History:
    seed: int
    links: list[str] = field(default_factory=list)
    operations: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    daemon_exits: list[DaemonExit] = field(default_factory=list)
    store_snapshots: list[StoreSnapshot] = field(default_factory=list)
    unerased_paths: list[str] = field(default_factory=list)  # Files of daemons that keep withdrawn content.
    lagging_origins: list[str] = field(default_factory=list)  # They did not catch up without faults.
    missed_switches: list[str] = field(default_factory=list)  # Released, but their channel did not follow.

    # Only in the crowd profile: the limit of each edge router, and that of each console.
    port_bits_per_s: int = 0
    link_bits_per_s: int = 0

    profile: str = ""

    def find_operations(self, kind: str, name: str | None = None) -> list[Operation]:
        return [operation for operation in self.operations
                if operation.kind == kind and name in (None, operation.name)]


def write_history(history: History, path: Path) -> None:
    path.write_text(json.dumps(dataclasses.asdict(history), indent=1))


def read_history(path: Path) -> History:
    fields = json.loads(path.read_text())
    return History(fields["seed"], fields["links"],
                   [Operation(**row) for row in fields["operations"]],
                   [Fault(**row) for row in fields["faults"]],
                   [DaemonExit(**row) for row in fields["daemon_exits"]],
                   [StoreSnapshot(**row) for row in fields["store_snapshots"]],
                   fields["unerased_paths"], fields["lagging_origins"], fields["missed_switches"],
                   fields["port_bits_per_s"], fields["link_bits_per_s"], fields["profile"])
