"""The names profile: publishers and clients contend for a few names."""
import random
import signal
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .commands import Interruption, build_clock_offset_library, run_fetch, run_publisher, run_query
from .deployment import Deployment
from .faults import back_up_store
from .history import EXIT_NOT_FOUND, Operation
from .name_faults import (NameFaultInjector, rotate_network_key, set_secondary_trust, wait_for_origins,
                          wait_until)
from .workload import Task, Workload, choose_interruption

CONTENDED_NAMES = ["/contended/name0", "/contended/name1", "/contended/name2"]
CLOCK_OFFSETS_S = [0, 0, -86_400, -300, 300, 86_400]
READER_COUNT = 5
WRITER_COUNT = 4


def contains_bytes(path: Path, sample: bytes) -> bool:
    try:
        return sample in path.read_bytes()
    except FileNotFoundError:
        return False


class NameWorkload(Workload):
    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment)
        self._latest_source_path = self._write_source(1000, self._random)

    def run_fault_phase(self, duration_s: float, concurrent_fault_count: int) -> None:
        """First gives each origin a backup, in which the contended names are published."""
        build_clock_offset_library(self._deployment)
        for name in CONTENDED_NAMES:
            self._change_name(name, "setup", self._write_source(1000, self._random))
        for origin in self._deployment.origins:
            daemon = self._deployment.daemons[origin]
            daemon.stop_process(signal.SIGTERM)
            back_up_store(daemon)
            daemon.start_process()
        self._wait_for_recovery("setup")
        super().run_fault_phase(duration_s, concurrent_fault_count)

    def run_recovery_phase(self) -> None:
        """Reads every name, also without the secondary key and during a rotation, then withdraws one."""
        deployment = self._deployment
        self._wait_for_recovery("recovery")
        super().run_recovery_phase()
        for name in CONTENDED_NAMES:
            self._read_without_faults(name)
        set_secondary_trust(deployment, list(deployment.daemons), False)
        rotate_network_key(deployment, self._random,
                           lambda: self._read_without_faults(self._random.choice(CONTENDED_NAMES)))
        self._withdraw_during_fetch()

    def _list_tasks(self, concurrent_fault_count: int) -> list[Task]:
        injector = NameFaultInjector(self._deployment, self._stop_event)
        return [self._run_client, *[self._run_reader] * READER_COUNT, *[self._run_writer] * WRITER_COUNT,
                *[injector.inject_faults] * concurrent_fault_count]

    def _create_output_path(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self._deployment.directory)) / "output"

    def _wait_for_recovery(self, phase: str) -> None:
        deployment = self._deployment
        wait_for_origins(deployment)
        for edge in deployment.edges:
            run_query(deployment, Operation("list", "/", [edge], phase, expected_exit_code=0))

    def _change_name(self, name: str, phase: str, source_path: Path | None) -> None:
        """Publishes `source_path`, or unpublishes if it is None."""
        change = Operation("publish" if source_path else "unpublish", name, self._deployment.origins, phase,
                           expected_exit_code=0)
        run_publisher(self._deployment, change, source_path)

    def _read_without_faults(self, name: str) -> None:
        edges = [self._random.choice(self._deployment.edges)]
        info = run_query(self._deployment, Operation("info", name, edges, "recovery", has_secondary_key=True))
        fetch = Operation("fetch", name, edges, "recovery", has_secondary_key=True, timeout_s=30,
                          expected_exit_code=EXIT_NOT_FOUND if info.exit_code else 0)
        run_fetch(self._deployment, fetch, self._create_output_path())

    def _withdraw_during_fetch(self) -> None:
        """The fetch ends, every daemon erases the content, and a killed fetch resumes with its successor."""
        deployment, name, phase = self._deployment, "/withdrawn", "withdrawal"

        def fetch_name(output_path: Path, expected_exit_code: int,
                       interruption: Interruption | None = None) -> None:
            fetch = Operation("fetch", name, deployment.edges, phase, expected_exit_code=expected_exit_code)
            run_fetch(deployment, fetch, output_path, None, interruption,
                      "4Mbit/s" if expected_exit_code else "")

        def find_copies() -> list[str]:
            return [str(path) for daemon in deployment.daemons.values()
                    for path in daemon.data_directory.rglob("*.data") if contains_bytes(path, sample)]

        source_path = self._write_source(8_000_000, self._random)
        sample = source_path.read_bytes()[:64]
        self._change_name(name, phase, source_path)
        fetch_name(self._create_output_path(), 0)
        running_path, resumed_path = self._create_output_path(), self._create_output_path()
        with ThreadPoolExecutor(1) as pool:
            running_fetch = pool.submit(fetch_name, running_path, EXIT_NOT_FOUND)
            fetch_name(resumed_path, -signal.SIGKILL, Interruption(signal.SIGKILL, 2))
            self._change_name(name, phase, None)
            running_fetch.result()
        wait_until(lambda: not find_copies())
        self._history.unerased_paths += find_copies()
        self._change_name(name, phase, self._write_source(1_000_000, self._random))
        fetch_name(resumed_path, 0)

    def _run_writer(self, generator: random.Random) -> None:
        """Publishers sometimes repeat the latest source, so that they race with the same bytes too."""
        while not self._stop_event.wait(generator.uniform(0, 0.4)):
            kind = generator.choices(["publish", "unpublish", "purge"], [12, 7, 1])[0]
            if generator.random() < 0.6:
                size_bytes = generator.choice([16, 1000, 100_000, 600_000])
                self._latest_source_path = self._write_source(size_bytes, generator)
            change = Operation(kind, "/" if kind == "purge" else generator.choice(CONTENDED_NAMES),
                               self._choose_origins(generator), timeout_s=generator.choice([1, 4]),
                               has_secondary_key=kind == "unpublish" and generator.random() < 0.4,
                               clock_offset_s=generator.choice(CLOCK_OFFSETS_S))
            run_publisher(self._deployment, change, self._latest_source_path if kind == "publish" else None,
                          choose_interruption(generator))

    def _run_reader(self, generator: random.Random) -> None:
        """Keeps one output per name, so that fetches resume and replace earlier contents."""
        output_paths = {name: self._create_output_path() for name in CONTENDED_NAMES}
        while not self._stop_event.wait(generator.uniform(0, 0.2)):
            kind = generator.choice(["fetch", "fetch", "info", "list"])
            read = Operation(kind, "/" if kind == "list" else generator.choice(CONTENDED_NAMES),
                             generator.sample(self._deployment.edges, generator.randint(1, 3)),
                             has_secondary_key=generator.random() < 0.7, timeout_s=generator.choice([1, 4]),
                             clock_offset_s=generator.choice(CLOCK_OFFSETS_S))
            if kind == "fetch":
                run_fetch(self._deployment, read, output_paths[read.name], None,
                          choose_interruption(generator), generator.choice(["", "", "1Mbit/s"]))
            else:
                run_query(self._deployment, read)
