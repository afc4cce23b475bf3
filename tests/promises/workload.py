"""The phases of a run: load with faults, recovery, and each origin alone."""
import itertools
import math
import random
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .commands import GENERATION_BYTES, Interruption, run_fetch, run_publisher
from .deployment import Deployment
from .faults import FaultInjector
from .history import Fault, Operation, StoreSnapshot

SIZES_BYTES = [0, 1, 1171, 8193, 100_000, GENERATION_BYTES, GENERATION_BYTES + 1, 1_000_000, 1_000_000,
               3_000_000, 3_000_000, 8_000_000]
CLIENT_COUNT = 6
PUBLISHER_COUNT = 2
REPLICATION_TIMEOUT_S = 60

Task = Callable[[random.Random], None]


def choose_interruption(generator: random.Random) -> Interruption | None:
    if generator.random() < 0.65:
        return None
    signal_number = generator.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
    return Interruption(signal_number, 10 ** generator.uniform(-2, 0.2), generator.choice([0.3, 2.5, 6]))


def write_damaged_copy(source_path: Path, copy_path: Path, generator: random.Random) -> None:
    """Copies `source_path` with one bit flipped, unless it is empty."""
    if data := bytearray(source_path.read_bytes()):
        data[generator.randrange(len(data))] ^= 1
        copy_path.write_bytes(data)


class Workload:
    def __init__(self, deployment: Deployment) -> None:
        self._deployment = deployment
        self._history = deployment.history
        self._random = random.Random(f"{self._history.seed} workload")
        self._stop_event = threading.Event()
        self._numbers = itertools.count()
        self._sources: dict[str, list[Path]] = {}

    def run_fault_phase(self, duration_s: float, concurrent_fault_count: int) -> None:
        self._publish_without_faults(self._deployment.origins, "setup")
        tasks = self._list_tasks(concurrent_fault_count)
        with ThreadPoolExecutor(len(tasks)) as pool:
            futures = [pool.submit(task, random.Random(f"{self._history.seed} task {index}"))
                       for index, task in enumerate(tasks)]
            try:
                time.sleep(duration_s)
            finally:
                self._stop_event.set()
        for future in futures:
            future.result()

    def run_recovery_phase(self) -> None:
        """Waits until every store has every published file, then fetches every name."""
        deadline_s = time.monotonic() + REPLICATION_TIMEOUT_S
        expected_sha256s = {publish.sha256 for publish in self._find_live_publishes()}
        for origin in self._deployment.origins:
            while True:
                sha256s = self._deployment.hash_stored_files(origin)
                if expected_sha256s <= set(sha256s) or time.monotonic() > deadline_s:
                    break
                time.sleep(0.5)
            self._history.store_snapshots.append(StoreSnapshot(origin, time.monotonic(), sha256s))
        self._fetch_references([(name, "") for name in self._sources], "recovery")

    def run_single_origin_phase(self, origin: str) -> None:
        """Kills every daemon right after a publish, and fetches from `origin` alone through empty caches."""
        deployment = self._deployment
        other_origins = [other for other in deployment.origins if other != origin]
        self._publish_without_faults([origin, self._random.choice(other_origins)], "single_origin")
        faults = [Fault("kill", other, time.monotonic()) for other in other_origins]
        self._history.faults += faults
        for daemon in deployment.daemons.values():
            daemon.stop_process()
        for router in deployment.routers:
            shutil.rmtree(deployment.daemons[router].data_directory, ignore_errors=True)
        for node in [*deployment.routers, origin]:
            deployment.daemons[node].start_process()
        self._fetch_from_single_origin(origin)
        for fault in faults:
            deployment.daemons[fault.target].start_process()
            fault.end_s = time.monotonic()

    def _fetch_from_single_origin(self, origin: str) -> None:
        references = {(publish.name, content_id) for publish in self._find_live_publishes()
                      for content_id in ("", publish.report["content_id"]) if origin in publish.confirmed_by}
        self._fetch_references(sorted(references), "single_origin")

    def _list_tasks(self, concurrent_fault_count: int) -> list[Task]:
        injector = FaultInjector(self._deployment, self._stop_event)
        return [*[self._run_client] * CLIENT_COUNT, *[self._run_publisher] * PUBLISHER_COUNT,
                *[injector.inject_faults] * concurrent_fault_count]

    def _find_live_publishes(self) -> list[Operation]:
        return [publish for publish in self._history.find_operations("publish")
                if publish.exit_code == 0 and not self._history.find_operations("unpublish", publish.name)]

    def _create_name(self) -> str:
        return f"/promises/name{next(self._numbers)}"

    def _write_source(self, size_bytes: int, generator: random.Random) -> Path:
        path = self._deployment.directory / f"source{next(self._numbers)}"
        path.write_bytes(generator.randbytes(size_bytes))
        return path

    def _create_source(self, name: str, size_bytes: int, generator: random.Random) -> Path:
        path = self._write_source(size_bytes, generator)
        self._sources[name] = [*self._sources.get(name, []), path]  # A client must never see an empty list.
        return path

    def _publish_without_faults(self, origins: list[str], phase: str) -> None:
        name = self._create_name()
        run_publisher(self._deployment, Operation("publish", name, origins, phase),
                      self._create_source(name, 2_000_000, self._random))

    def _create_final_fetch(self, name: str, edge: str, phase: str) -> Operation:
        return Operation("fetch", name, [edge], phase)

    def _fetch_references(self, references: list[tuple[str, str]], phase: str) -> None:
        def fetch_reference(reference: tuple[str, str], edge: str) -> None:
            name, content_id = reference
            with tempfile.TemporaryDirectory(dir=self._deployment.directory) as directory:
                fetch = self._create_final_fetch(name, edge, phase)
                fetch.timeout_s, fetch.content_id = 30, content_id
                run_fetch(self._deployment, fetch, Path(directory) / "output")

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(fetch_reference, references, itertools.cycle(self._deployment.edges)))

    def _choose_origins(self, generator: random.Random) -> list[str]:
        origins = self._deployment.origins
        return generator.sample(origins, generator.randint(2, len(origins)))

    def _run_publisher(self, generator: random.Random) -> None:
        actions = [self._publish_with_retries, self._publish_invalid, self._publish_conflict,
                   self._publish_and_unpublish]
        while not self._stop_event.wait(generator.uniform(0, 1)):
            name = self._create_name()
            source_path = self._create_source(name, generator.choice(SIZES_BYTES), generator)
            generator.choices(actions, [5, 1, 2, 1])[0](name, source_path, generator)

    def _publish_with_retries(self, name: str, source_path: Path, generator: random.Random) -> None:
        origins = self._choose_origins(generator)
        for _ in range(3):
            publish = Operation("publish", name, origins, timeout_s=generator.choice([1, 8]))
            run_publisher(self._deployment, publish, source_path, choose_interruption(generator))
            if publish.exit_code in (0, 7) or self._stop_event.is_set():
                return

    def _publish_invalid(self, name: str, source_path: Path, generator: random.Random) -> None:
        """Publishes to one store, to two addresses of one store, or with an untrusted key."""
        origin = generator.choice(self._deployment.origins)
        origins = generator.choice([[origin], [origin, origin], self._deployment.origins])
        publish = Operation("publish", name, origins, timeout_s=1, is_key_trusted=len(set(origins)) == 1)
        run_publisher(self._deployment, publish, source_path)

    def _publish_conflict(self, name: str, source_path: Path, generator: random.Random) -> None:
        other_path = self._create_source(name, 500_000, generator)
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(self._publish_with_retries, name, other_path,
                                 random.Random(generator.random()))
            time.sleep(generator.choice([0, 0, 0.05, 1]))
            self._publish_with_retries(name, source_path, generator)
            future.result()

    def _publish_and_unpublish(self, name: str, source_path: Path, generator: random.Random) -> None:
        self._publish_with_retries(name, source_path, generator)
        self._stop_event.wait(generator.uniform(0, 1))
        unpublish = Operation("unpublish", name, self._deployment.origins, timeout_s=2)
        run_publisher(self._deployment, unpublish)

    def _run_client(self, generator: random.Random) -> None:
        while not self._stop_event.wait(generator.uniform(0, 0.2)):
            names = list(self._sources)
            name = generator.choice(generator.choice([names[-3:], [*names, "/promises/absent"]]))
            with tempfile.TemporaryDirectory(dir=self._deployment.directory) as directory:
                output_path = Path(directory) / "output"
                variant = generator.random()
                variant_generator = random.Random(variant)
                if variant < 0.3:
                    output_path.write_text("previous output")
                elif variant < 0.45 and name in self._sources:
                    write_damaged_copy(self._sources[name][0], output_path, variant_generator)
                self._fetch_with_retries(name, output_path, generator)
                if variant > 0.85 and output_path.exists():
                    self._fetch_with_retries(name, output_path, variant_generator)

    def _fetch_with_retries(self, name: str, output_path: Path, generator: random.Random) -> None:
        edges = generator.sample(self._deployment.edges, generator.choice([1, 2, 2, 3]))
        rate_limit = generator.choice(["", "10Mbit/s", "40Mbit/s"])
        is_key_trusted = generator.random() < 0.97
        sources = self._sources.get(name, [])
        for _ in range(4):
            fetch = Operation("fetch", name, edges, is_key_trusted=is_key_trusted,
                              timeout_s=generator.choice([1, 1, 5, 15]),
                              deadline_s=generator.choice([0.5, *[math.inf] * 7]))
            run_fetch(self._deployment, fetch, output_path, sources[0] if len(sources) == 1 else None,
                      choose_interruption(generator), rate_limit)
            if fetch.exit_code == 0 or not fetch.other_files or self._stop_event.is_set():
                return
