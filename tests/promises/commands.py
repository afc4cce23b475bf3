"""Runs the commands of publishers and clients, and records what they return and write."""
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .deployment import Deployment, hash_file
from .history import Operation

GENERATION_BYTES = 262_144
HANG_TIMEOUT_S = 120
POLL_INTERVAL_S = 0.003
CLOCK_OFFSET_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  int result = syscall(SYS_clock_gettime, clock_id, value);
  if (clock_id == CLOCK_REALTIME) value->tv_sec += atol(getenv("CLOCK_OFFSET_S"));
  return result;
}"""


@dataclass
class Interruption:
    signal_number: signal.Signals
    delay_s: float
    pause_s: float = 0  # The time from SIGSTOP to SIGCONT.


def get_file_version(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def count_correct_bytes(data: bytes, source: bytes) -> int:
    """Returns the total size of the generations of `source` that `data` has at the same offsets."""
    ranges = (slice(offset, offset + GENERATION_BYTES) for offset in range(0, len(source), GENERATION_BYTES))
    return sum(len(source[byte_range]) for byte_range in ranges if data[byte_range] == source[byte_range])


class OutputMonitor:
    """Records each change of a fetch's output path and staging file."""

    def __init__(self, fetch: Operation, output_path: Path) -> None:
        self.staging_path = Path(f"{output_path}.rankcast-part")
        self._fetch = fetch
        self._output_path = output_path
        self._output_version = get_file_version(output_path)
        self._staging_version = get_file_version(self.staging_path)
        self._poll_time_s = math.inf

    def poll_files(self) -> None:
        interval_s = time.monotonic() - max(self._poll_time_s, self._fetch.resume_s)
        self._fetch.longest_poll_interval_s = max(self._fetch.longest_poll_interval_s, interval_s)
        self._poll_time_s = time.monotonic()
        if (version := get_file_version(self._output_path)) != self._output_version:
            self._output_version = version
            self._fetch.observed_sha256s.append(hash_file(self._output_path))
        if (version := get_file_version(self.staging_path)) != self._staging_version:
            self._staging_version = version
            self._fetch.progress_times_s.append(time.monotonic())


def interrupt_process(process: subprocess.Popen[bytes], operation: Operation,
                      interruption: Interruption) -> None:
    operation.interruption = interruption.signal_number.name
    process.send_signal(interruption.signal_number)
    if interruption.signal_number == signal.SIGSTOP:
        time.sleep(interruption.pause_s)
        process.send_signal(signal.SIGCONT)
        operation.resume_s = time.monotonic()


def run_command(operation: Operation, interruption: Interruption | None,
                poll_files: Callable[[], None] = lambda: None) -> None:
    operation.command += ["--json", *([f"--timeout={operation.timeout_s}"] if operation.targets else [])]
    with tempfile.TemporaryFile("w+") as stdout, tempfile.TemporaryFile("w+") as stderr:
        operation.start_s = time.monotonic()
        process = subprocess.Popen(operation.command, stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr)
        while process.poll() is None:
            poll_files()
            elapsed_s = time.monotonic() - operation.start_s
            if elapsed_s > HANG_TIMEOUT_S:
                operation.interruption = "hang"
                process.kill()
            elif interruption and elapsed_s > interruption.delay_s and not operation.interruption:
                interrupt_process(process, operation, interruption)
            time.sleep(POLL_INTERVAL_S)
        operation.end_s = time.monotonic()
        operation.exit_code = process.returncode
        stdout.seek(0)
        stderr.seek(0)
        operation.message = stderr.read()
        if operation.exit_code == 0:
            operation.report = json.load(stdout)


def build_clock_offset_library(deployment: Deployment) -> None:
    """Builds the library that a command with `clock_offset_s` preloads."""
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", deployment.directory / "clock_offset.so"],
                   input=CLOCK_OFFSET_SOURCE, text=True, check=True)


def build_command_prefix(deployment: Deployment, operation: Operation) -> list[str]:
    environment = ["env", f"LD_PRELOAD={deployment.directory}/clock_offset.so",
                   f"CLOCK_OFFSET_S={operation.clock_offset_s}",
                   f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"]
    return [*(environment if operation.clock_offset_s else []), deployment.program, operation.kind]


def list_key_directories(deployment: Deployment, operation: Operation) -> list[Path]:
    """A client trusts the keys of all these directories, and a publisher signs with the last."""
    return [deployment.directory / ("keys" if operation.is_key_trusted else "untrusted_keys"),
            *([deployment.directory / "secondary_keys"] if operation.has_secondary_key else [])]


def build_client_command(deployment: Deployment, operation: Operation) -> list[str]:
    reference = f"{operation.name}@{operation.content_id}" if operation.content_id else operation.name
    return [*build_command_prefix(deployment, operation), reference,
            *(f"--trust={path}/publisher.pub" for path in list_key_directories(deployment, operation)),
            *(f"--via={deployment.get_link_address('client', edge)}" for edge in operation.targets),
            *operation.options]


def run_query(deployment: Deployment, operation: Operation) -> Operation:
    """Runs an info or a list."""
    operation.command = build_client_command(deployment, operation)
    run_command(operation, None)
    deployment.history.operations.append(operation)
    return operation


def run_publisher(deployment: Deployment, operation: Operation, source_path: Path | None = None,
                  interruption: Interruption | None = None) -> Operation:
    """Runs a publish of `source_path`, an unpublish or a purge. A repeated target gets two addresses."""
    origins_by_address = {}
    for index, origin in enumerate(operation.targets):
        is_repeated = origin in operation.targets[:index]
        link_address = deployment.get_link_address("publisher", origin)
        origins_by_address[deployment.get_address(origin) if is_repeated else link_address] = origin
    key_path = list_key_directories(deployment, operation)[-1] / "publisher.key"
    operation.command = [
        *build_command_prefix(deployment, operation), *([str(source_path)] if source_path else []),
        operation.name, *(f"--origin={address}" for address in origins_by_address),
        *([] if operation.kind == "purge" else [f"--key={key_path}"]),
        f"--network-key={deployment.directory}/keys/network.key"]
    operation.sha256 = hash_file(source_path) if source_path else None
    run_command(operation, interruption)
    if source_path and operation.exit_code == 0:
        content_id = operation.report["content_id"]
        operation.stored_on = [origin for origin in deployment.origins
                               if operation.sha256 in deployment.hash_stored_files(origin, content_id)]
        operation.confirmed_by = [origins_by_address[row["origin"]] for row in operation.report["origins"]
                                  if row["confirmed"]]
    deployment.history.operations.append(operation)
    return operation


def run_fetch(deployment: Deployment, fetch: Operation, output_path: Path, source_path: Path | None = None,
              interruption: Interruption | None = None, rate_limit: str = "") -> Operation:
    """Runs a fetch. With `source_path`, it first records how much of the staging file is correct."""
    fetch.command = [*build_client_command(deployment, fetch), f"--output={output_path}"]
    if rate_limit:
        fetch.command.append(f"--rate-limit={rate_limit}")
    if math.isfinite(fetch.deadline_s):
        fetch.command.append(f"--deadline={fetch.deadline_s}")
    monitor = OutputMonitor(fetch, output_path)
    fetch.previous_sha256 = hash_file(output_path)
    fetch.has_staged_data = monitor.staging_path.exists() and monitor.staging_path.stat().st_size > 0
    if source_path and fetch.has_staged_data:
        fetch.staged_bytes = count_correct_bytes(monitor.staging_path.read_bytes(), source_path.read_bytes())
    previous_output = output_path.read_bytes() if fetch.previous_sha256 else b""
    run_command(fetch, interruption, monitor.poll_files)
    fetch.sha256 = hash_file(output_path)
    if previous_output and fetch.sha256:
        fetch.reusable_bytes = count_correct_bytes(previous_output, output_path.read_bytes())
    fetch.other_files = [name for name in os.listdir(output_path.parent) if name != output_path.name]
    deployment.history.operations.append(fetch)
    return fetch
