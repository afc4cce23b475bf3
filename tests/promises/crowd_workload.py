"""A crowd whose links can take several times the ports of the edge routers, so that most consoles wait."""
import random
import tempfile
from pathlib import Path

from .commands import run_fetch, run_publisher
from .faults import FaultInjector
from .history import Operation
from .workload import Task, Workload, choose_interruption

PORT_BITS_PER_S = 24_000_000
LINK_BITS_PER_S = 16_000_000
CONSOLE_COUNT = 18
PATCH_SIZES_BYTES = [4_000_000, 6_000_000, 10_000_000]


class CrowdWorkload(Workload):
    def run_fault_phase(self, duration_s: float, concurrent_fault_count: int) -> None:
        for size_bytes in PATCH_SIZES_BYTES:
            name = self._create_name()
            run_publisher(self._deployment, Operation("publish", name, self._deployment.origins, "setup"),
                          self._create_source(name, size_bytes, self._random))
        super().run_fault_phase(duration_s, concurrent_fault_count)

    def _list_tasks(self, concurrent_fault_count: int) -> list[Task]:
        injector = FaultInjector(self._deployment, self._stop_event)
        return [*[self._run_console] * CONSOLE_COUNT, *[injector.inject_faults] * concurrent_fault_count]

    def _run_console(self, generator: random.Random) -> None:
        """A console that is killed or paused must not keep its turn from the others."""
        while not self._stop_event.wait(generator.uniform(0, 1)):
            name = generator.choice(list(self._sources))
            edges = generator.sample(self._deployment.edges, generator.choice([1, 1, 2]))
            interruption = choose_interruption(generator)
            if interruption:
                interruption.delay_s = generator.uniform(1, 8)
            with tempfile.TemporaryDirectory(dir=self._deployment.directory) as directory:
                run_fetch(self._deployment, Operation("fetch", name, edges, timeout_s=4),
                          Path(directory) / "output", self._sources[name][0], interruption,
                          f"{LINK_BITS_PER_S}bit/s")
