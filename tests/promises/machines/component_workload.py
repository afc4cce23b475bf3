"""The roles of the components profile, in which a power loss interrupts the update of a directory."""
import dataclasses
import threading
import time
from functools import partial
from pathlib import Path

from ..commands import Interruption
from ..component_checker import PRIORITIES
from ..component_workload import (ComponentStudio, choose_operation, create_output, finish_operation,
                                  run_operation)
from ..history import Operation
from .deployment import CATCH_UP_S
from .workload import READER_COUNT, MachineWorkload

VERSION_INTERVAL_S = 5


def get_component_by_index(index: int) -> str:
    return list(PRIORITIES)[index % len(PRIORITIES)]


class ComponentPublisher(MachineWorkload):
    def run_phases(self) -> None:
        studio = ComponentStudio(self._deployment, "/starfall", threading.Event())
        operations = self._deployment.history.operations
        for index in range(int(self._settings.duration_s / VERSION_INTERVAL_S)):
            self._settings.sleep_until(index * VERSION_INTERVAL_S)
            studio.publish_component(get_component_by_index(index))
            while operations:
                self._record_operation(operations.pop(0))


class ComponentClient(MachineWorkload):
    def run_phases(self) -> None:
        for aborted in self._list_aborted_operations():
            for operation in finish_operation(self._deployment, aborted):
                self._record_operation(operation)
        self._run_tasks(partial(self._run_console, index) for index in range(READER_COUNT))

    def _list_due_names(self) -> list[str]:
        elapsed_s = min(self._settings.get_elapsed_time(), self._settings.duration_s - VERSION_INTERVAL_S)
        return [f"/{get_component_by_index(index)}/{index}"
                for index in range(1 + int(elapsed_s / VERSION_INTERVAL_S))]

    def _run_console(self, index: int) -> None:
        generator, edges = self._create_generator(index), self._deployment.edges
        output_path = self._deployment.directory / f"{self._deployment.node}-console{index}" / "game"
        if not output_path.exists():
            create_output(output_path)
        while self._has_load():
            self._run_operation(output_path, *choose_operation(self._list_due_names(), edges, generator))
            time.sleep(generator.uniform(0, 0.5))
        self._settings.sleep_until(self._settings.duration_s + CATCH_UP_S)
        self._run_operation(output_path, Operation("fetch", self._list_due_names()[-1], edges, "recovery",
                                                   timeout_s=10, expected_exit_code=0), None)

    def _run_operation(self, output_path: Path, operation: Operation,
                       interruption: Interruption | None) -> None:
        operation.client, operation.output = self._deployment.node, str(output_path)
        operation.start_s = time.monotonic()
        self._recorder.write_row("operation_start", dataclasses.asdict(operation))
        for finished in run_operation(self._deployment, operation, interruption):
            self._record_operation(finished)
