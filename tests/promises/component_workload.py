"""The components profile: consoles update and uninstall components that have files in common."""
import random
import shutil
import subprocess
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


def create_output(output_path: Path) -> None:
    """Creates the directory with the player's save, which survives a power loss."""
    (output_path / SAVE_PATH).parent.mkdir(parents=True, exist_ok=True)
    (output_path / SAVE_PATH).write_text("save")
    subprocess.run(["sync", output_path / SAVE_PATH, *(output_path / SAVE_PATH).parents[:4]], check=True)


def choose_operation(names: list[str], edges: list[str],
                     generator: random.Random) -> tuple[Operation, Interruption | None]:
    is_fetch = generator.random() < 0.7
    interruption = choose_interruption(generator)
    if interruption and not is_fetch:
        interruption.delay_s = generator.uniform(0, 0.05)
    targets = generator.sample(edges, generator.randint(1, len(edges))) if is_fetch else []
    return Operation("fetch" if is_fetch else "uninstall", generator.choice(names), targets,
                     timeout_s=generator.choice([1, 5])), interruption


def run_operation(deployment: Deployment, operation: Operation,
                  interruption: Interruption | None) -> list[Operation]:
    """Runs a fetch or an uninstall on `operation.output`, and returns the operations to record."""
    if operation.kind == "fetch":
        operation.command = [*build_client_command(deployment, operation), f"--output={operation.output}"]
    else:
        operation.command = [deployment.program, "uninstall", operation.output,
                             f"starfall/{get_component(operation.name)}"]
    run_command(operation, interruption)
    return finish_operation(deployment, operation)


def finish_operation(deployment: Deployment, operation: Operation) -> list[Operation]:
    """Runs `recover` after a failure, and reads the output. Returns the operations to record."""
    operations = [operation]
    if operation.exit_code != 0:
        operations.append(Operation("recover", "", [],
                                    command=[deployment.program, "recover", operation.output]))
        run_command(operations[-1], None)
    operation.files = {path: entry for path, entry in describe_tree(Path(operation.output)).items()
                       if not path.startswith(".rankcast-overridden/")}
    operation.lost_paths = [] if operation.files.pop(SAVE_PATH, None) else [SAVE_PATH]
    return operations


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
            fetch = Operation("fetch", self._random.choice(self._studio.public_names),
                              [self._random.choice(self._deployment.edges)], phase, timeout_s=30,
                              expected_exit_code=0, output=str(output_path))
            self._history.operations.extend(run_operation(self._deployment, fetch, None))

    def _run_publisher(self, generator: random.Random) -> None:
        """Only the first thread publishes, because each version needs its predecessor."""
        self._publisher_generators.append(generator)
        while self._publisher_generators[0] is generator and not self._stop_event.wait(1):
            self._studio.publish_component(generator.choice(list(PRIORITIES)))

    def _run_client(self, generator: random.Random) -> None:
        output_path = Path(tempfile.mkdtemp(prefix="console", dir=self._deployment.directory)) / "game"
        create_output(output_path)
        self._output_paths.append(output_path)
        while not self._stop_event.wait(generator.uniform(0, 0.1)):
            operation, interruption = choose_operation(self._studio.public_names, self._deployment.edges,
                                                       generator)
            operation.output = str(output_path)
            self._history.operations.extend(run_operation(self._deployment, operation, interruption))
