"""The components profile: consoles update and uninstall components that have files in common."""
import random
import shutil
import tempfile
from pathlib import Path

from .commands import Interruption, build_client_command, run_command
from .component_checker import PRIORITIES, get_component
from .deployment import Deployment
from .history import Operation
from .name_faults import wait_for_origins
from .release_workload import Studio
from .trees import FILE_SIZES_BYTES, describe_tree, get_secret
from .workload import Workload, choose_interruption

PATHS = [f"{directory}file{index}" for directory in ("", "data/", "data/maps/") for index in range(3)]
SAVE_PATH = "data/save"


class ComponentStudio(Studio):
    def publish_component(self, component: str) -> None:
        """A version keeps, changes or drops each file of its base, and some equal another component's."""
        base_names = [name for name in self.public_names if get_component(name) == component][-1:]
        name = f"/{component}/{len(self.sources)}"
        root = self.sources[name] = Path(tempfile.mkdtemp(prefix="source", dir=self._deployment.directory))
        for relative_path in [*self._random.sample(PATHS, 5), f"secrets/{get_secret(name)}"]:
            path = root / relative_path
            path.parent.mkdir(parents=True, exist_ok=True)
            other_path = self.sources[self._random.choice([name, *base_names * 3, *self.public_names[-2:]])]
            if (other_path / relative_path).exists():
                shutil.copy(other_path / relative_path, path)
            else:
                path.write_bytes(self._random.randbytes(self._random.choice(FILE_SIZES_BYTES)))
        self._run_change("publish", name, [
            str(root), name, "--product=starfall", f"--component={component}",
            f"--priority={PRIORITIES[component]}", *(f"--base={base_name}" for base_name in base_names)])
        self.public_names.append(name)


class ComponentWorkload(Workload):
    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment)
        self._studio = ComponentStudio(deployment, "/starfall", self._stop_event)
        self._publisher_generators: list[random.Random] = []
        self._output_paths: list[Path] = []

    def run_recovery_phase(self) -> None:
        wait_for_origins(self._deployment)
        self._update_outputs("recovery")

    def _publish_without_faults(self, origins: list[str], phase: str) -> None:
        for component in PRIORITIES:
            self._studio.publish_component(component)
        wait_for_origins(self._deployment)

    def _fetch_from_single_origin(self, origin: str) -> None:
        self._update_outputs("single_origin")

    def _update_outputs(self, phase: str) -> None:
        for output_path in self._output_paths:
            self._run_operation(Operation("fetch", self._random.choice(self._studio.public_names),
                                          [self._random.choice(self._deployment.edges)], phase, timeout_s=30,
                                          expected_exit_code=0), output_path, None)

    def _run_publisher(self, generator: random.Random) -> None:
        """Only the first thread publishes, because each version needs its predecessor."""
        self._publisher_generators.append(generator)
        while self._publisher_generators[0] is generator and not self._stop_event.wait(1):
            self._studio.publish_component(generator.choice(list(PRIORITIES)))

    def _run_client(self, generator: random.Random) -> None:
        output_path = Path(tempfile.mkdtemp(prefix="console", dir=self._deployment.directory)) / "game"
        (output_path / SAVE_PATH).parent.mkdir(parents=True)
        (output_path / SAVE_PATH).write_text("save")
        self._output_paths.append(output_path)
        while not self._stop_event.wait(generator.uniform(0, 0.1)):
            is_fetch = generator.random() < 0.7
            edges = generator.sample(self._deployment.edges, generator.randint(1, 3)) if is_fetch else []
            interruption = choose_interruption(generator)
            if interruption and not is_fetch:
                interruption.delay_s = generator.uniform(0, 0.05)
            self._run_operation(Operation("fetch" if is_fetch else "uninstall",
                                          generator.choice(self._studio.public_names), edges,
                                          timeout_s=generator.choice([1, 5])), output_path, interruption)

    def _run_operation(self, operation: Operation, output_path: Path,
                       interruption: Interruption | None) -> None:
        program = self._deployment.program
        operation.output = str(output_path)
        if operation.kind == "fetch":
            operation.command = [*build_client_command(self._deployment, operation),
                                 f"--output={output_path}"]
        else:
            operation.command = [program, "uninstall", operation.output,
                                 f"starfall/{get_component(operation.name)}"]
        run_command(operation, interruption)
        if operation.exit_code != 0:
            recovery = Operation("recover", "", [], command=[program, "recover", operation.output])
            run_command(recovery, None)
            self._history.operations.append(recovery)
        operation.files = {path: entry for path, entry in describe_tree(output_path).items()
                           if not path.startswith(".rankcast-overridden/")}
        operation.lost_paths = [] if operation.files.pop(SAVE_PATH, None) else [SAVE_PATH]
        self._history.operations.append(operation)
