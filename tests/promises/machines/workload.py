"""The roles of the publisher's and the clients' machines. Names and contents follow from seed and time."""
import abc
import dataclasses
import itertools
import random
import signal
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from ..commands import run_fetch, run_publisher, run_query
from ..crowd_workload import CONSOLE_COUNT, LINK_BITS_PER_S, PATCH_SIZES_BYTES
from ..deployment import hash_file
from ..history import EXIT_CONFLICT, EXIT_NOT_FOUND, EXIT_UNAVAILABLE, Operation
from ..name_workload import CONTENDED_NAMES
from ..workload import SIZES_BYTES, choose_interruption
from .deployment import CATCH_UP_S, FINAL_FETCH_S, MachineDeployment
from .records import CRASH_DELAY_S, Recorder, read_records

PUBLISH_INTERVAL_S = 2
WRITER_COUNT = 2
READER_COUNT = 4


class MachineWorkload(abc.ABC):
    def __init__(self, deployment: MachineDeployment, recorder: Recorder) -> None:
        self._deployment = deployment
        self._settings = deployment.settings
        self._recorder = recorder
        self._is_crowd = self._settings.profile == "crowd"
        name_count = int(self._settings.duration_s / PUBLISH_INTERVAL_S)
        self._names = [f"/sequence/name{index}"
                       for index in range(len(PATCH_SIZES_BYTES) if self._is_crowd else name_count)]

    @abc.abstractmethod
    def run_phases(self) -> None:
        """Returns after the machine's last operation."""

    def _has_load(self) -> bool:
        return self._settings.get_elapsed_time() < self._settings.duration_s

    def _create_generator(self, label: object) -> random.Random:
        return random.Random(f"{self._settings.seed} {self._recorder.run_id} {label}")

    def _write_source(self, name: str, path: Path) -> Path:
        generator = random.Random(f"{self._settings.seed} {name}")
        size_bytes = (PATCH_SIZES_BYTES[self._names.index(name)] if self._is_crowd
                      else generator.choice(SIZES_BYTES))
        path.write_bytes(generator.randbytes(size_bytes))
        return path

    def _run_tasks(self, tasks: Iterable[Callable[[], None]]) -> None:
        self._settings.sleep_until(0)
        with ThreadPoolExecutor(max_workers=32) as pool:
            for future in [pool.submit(task) for task in tasks]:
                future.result()

    def _record_operation(self, operation: Operation) -> Operation:
        if operation.exit_code not in (0, EXIT_UNAVAILABLE, EXIT_NOT_FOUND, EXIT_CONFLICT):
            time.sleep(0 if operation.interruption else CRASH_DELAY_S)
        self._recorder.write_row("operation", dataclasses.asdict(operation) | {"command": []})
        return operation

    def _list_aborted_operations(self) -> list[Operation]:
        """Returns the operations on outputs that the last crash of this machine has ended."""
        started: dict[str, Operation] = {}
        for record in read_records(self._recorder.directory):
            for kind, row in record.rows:
                if kind == "operation_start":
                    started[row["output"]] = Operation(**row)
                elif kind == "operation":
                    started.pop(row["output"], None)
        for operation in started.values():
            operation.exit_code, operation.interruption = -signal.SIGKILL, "SIGKILL"
            operation.start_s = min(operation.start_s, time.monotonic())  # A reboot resets the clock.
            operation.end_s = operation.resume_s = time.monotonic()
        return list(started.values())


class PublisherWorkload(MachineWorkload):
    """Its machine can be paused or cut off, but not restarted, because it has the reference clock."""

    def run_phases(self) -> None:
        writers = [partial(self._run_writer, index) for index in range(0 if self._is_crowd else WRITER_COUNT)]
        self._run_tasks([*writers, *(partial(self._publish_name, name) for name in self._names)])

    def _run_change(self, kind: str, name: str, source_path: Path | None, generator: random.Random) -> int:
        origins = self._deployment.origins
        change = Operation(kind, name, generator.sample(origins, generator.randint(2, len(origins))),
                           timeout_s=generator.choice([1, 8]))
        run_publisher(self._deployment, change, source_path, choose_interruption(generator))
        change.stored_on = change.confirmed_by  # The origins' own records have their stores.
        return self._record_operation(change).exit_code

    def _publish_name(self, name: str) -> None:
        index, generator = self._names.index(name), self._create_generator(name)
        self._settings.sleep_until(0 if self._is_crowd else index * PUBLISH_INTERVAL_S)
        source_path = self._write_source(name, self._deployment.directory / f"source{index}")
        for _ in range(10 if self._is_crowd else 3):
            if not self._has_load() or self._run_change("publish", name, source_path, generator) == 0:
                break
        source_path.unlink()

    def _run_writer(self, index: int) -> None:
        generator = self._create_generator(index)
        source_path = self._deployment.directory / f"contended{index}"
        while self._has_load():
            kind = generator.choices(["publish", "unpublish"], [3, 2])[0]
            source_path.write_bytes(generator.randbytes(generator.choice([16, 1000, 100_000, 600_000])))
            self._run_change(kind, generator.choice(CONTENDED_NAMES),
                             source_path if kind == "publish" else None, generator)
            time.sleep(generator.uniform(0, 0.8))


class ClientWorkload(MachineWorkload):
    """Each console keeps its outputs, so the next fetch shows whether one has survived a power loss."""

    def run_phases(self) -> None:
        for fetch in self._list_aborted_operations():
            fetch.sha256 = hash_file(Path(fetch.output))
            self._record_operation(fetch)
        client_count = len(self._settings.list_nodes("client"))
        console_count = CONSOLE_COUNT // client_count if self._is_crowd else READER_COUNT
        self._run_tasks(partial(self._run_console, index) for index in range(console_count))
        self._settings.sleep_until(self._settings.duration_s + CATCH_UP_S)
        names = [*([] if self._is_crowd else CONTENDED_NAMES), *self._names]
        names = names[self._settings.list_nodes("client").index(self._deployment.node)::client_count]
        self._run_tasks(partial(self._run_final_fetches, index, names[index::READER_COUNT])
                        for index in range(READER_COUNT))

    def _fetch_name(self, fetch: Operation, output_name: str, generator: random.Random | None) -> int:
        """Without `generator`, the fetch is not interrupted."""
        output_path = self._deployment.directory / output_name / "output"
        output_path.parent.mkdir(exist_ok=True)
        fetch.client, fetch.output = self._deployment.node, str(output_path)
        source_path = (self._write_source(fetch.name, output_path.parent.with_suffix(".source"))
                       if fetch.name in self._names and output_path.with_suffix(".rankcast-part").exists()
                       else None)
        interruption = choose_interruption(generator) if generator else None
        if generator and interruption and self._is_crowd:
            interruption.delay_s = generator.uniform(1, 8)
        rate_limit = generator.choice(["", "", "10Mbit/s"]) if generator else ""
        fetch.start_s, fetch.previous_sha256 = time.monotonic(), hash_file(output_path)
        self._recorder.write_row("operation_start", dataclasses.asdict(fetch))
        run_fetch(self._deployment, fetch, output_path, source_path, interruption,
                  f"{LINK_BITS_PER_S}bit/s" if self._is_crowd else rate_limit)
        return self._record_operation(fetch).exit_code

    def _choose_name(self, generator: random.Random) -> str:
        if self._is_crowd:
            return generator.choice(self._names)
        due_names = self._names[:1 + int(self._settings.get_elapsed_time() / PUBLISH_INTERVAL_S)]
        return generator.choice(generator.choice([CONTENDED_NAMES, due_names[-3:], due_names]))

    def _run_console(self, index: int) -> None:
        generator, edges = self._create_generator(index), self._deployment.edges
        for slot in itertools.cycle(range(3)):
            time.sleep(generator.uniform(0, 1))
            if not self._has_load():
                return
            name = self._choose_name(generator)
            targets = generator.sample(edges, generator.choice([1, 1, min(2, len(edges))]))
            kind = "fetch" if self._is_crowd else generator.choices(["fetch", "info", "list"], [6, 2, 1])[0]
            operation = Operation(kind, "/" if kind == "list" else name, targets,
                                  client=self._deployment.node,
                                  timeout_s=4 if self._is_crowd else generator.choice([1, 4, 15]))
            if kind != "fetch":
                self._record_operation(run_query(self._deployment, operation))
                continue
            for _ in range(2):
                fetch = dataclasses.replace(operation, observed_sha256s=[], progress_times_s=[])
                if self._fetch_name(fetch, f"console{index}-{slot}", generator) in (0, EXIT_NOT_FOUND):
                    break
                if not self._has_load():
                    return

    def _run_final_fetches(self, index: int, names: list[str]) -> None:
        end_s = self._settings.duration_s + CATCH_UP_S + FINAL_FETCH_S
        for name, edge in zip(names, itertools.cycle(self._deployment.edges)):
            if self._settings.get_elapsed_time() < end_s:
                self._fetch_name(Operation("fetch", name, [edge], "recovery", timeout_s=10),
                                 f"console{index}-0", None)
