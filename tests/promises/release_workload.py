"""The releases profile: studios publish versions of directories, and consoles keep one installation each."""
import datetime
import random
import shutil
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .commands import Interruption, build_client_command, run_command, run_query
from .deployment import Deployment
from .faults import FaultInjector
from .history import EXIT_UNAVAILABLE, Operation
from .name_faults import wait_for_origins, wait_until
from .trees import Player, describe_tree, find_readable_secrets, write_version
from .workload import CLIENT_COUNT, Task, Workload, choose_interruption

PRODUCTS = ["/game-a", "/game-b"]
OFFLINE_KINDS = ["commit", "discard", "recover"]


class Studio:
    """Changes the names of one product in sequence, and repeats each command until it has a result."""

    def __init__(self, deployment: Deployment, product: str, stop_event: threading.Event) -> None:
        self.live_channel, self.preload_channel = f"{product}/live", f"{product}/next"
        self.sources: dict[str, Path] = {}
        self.public_names: list[str] = []  # The last one is the target of the live channel.
        self._next_name = ""  # The target of the preload channel.
        self._deployment = deployment
        self._product = product
        self._stop_event = stop_event
        self._random = random.Random(f"{deployment.history.seed} {product}")

    def publish_update(self) -> None:
        self._set_live_channel(self._publish_version(self.public_names[-1] if self.public_names else None))

    def run_releases(self, generator: random.Random) -> None:
        actions = [self.publish_update, self._release_embargoed_update, self._roll_back, self._remove_version]
        while not self._stop_event.wait(generator.uniform(0, 1)):
            generator.choices(actions, [2, 3, 2, 1])[0]()

    def _run_change(self, kind: str, name: str, arguments: list[str], release_s: float = 0) -> None:
        deployment = self._deployment
        while True:
            change = Operation(kind, name, deployment.origins, timeout_s=8, release_s=release_s)
            change.command = [
                deployment.program, *kind.split(), *arguments,
                *(f"--origin={deployment.get_link_address('publisher', node)}" for node in change.targets),
                f"--key={deployment.directory}/keys/publisher.key",
                f"--network-key={deployment.directory}/keys/network.key"]
            if kind == "publish":
                change.files = describe_tree(self.sources[name])
            run_command(change, choose_interruption(self._random) if self._random.random() < 0.5 else None)
            deployment.history.operations.append(change)
            if change.exit_code == 0 or not (change.interruption or change.exit_code == EXIT_UNAVAILABLE):
                return

    def _publish_version(self, base_name: str | None, *options: str) -> str:
        name = f"{self._product}/{len(self.sources)}"
        path = self._deployment.directory / f"source{name.replace('/', '-')}"
        write_version(path, name, self.sources[base_name] if base_name else None, self._random)
        self.sources[name] = path
        base_options = [f"--base={base_name}"] if base_name else []
        statement_options = ["--product=starfall", "--component=game"] if path.is_dir() else []
        self._run_change("publish", name, [str(path), name, *base_options, *statement_options, *options])
        return name

    def _set_live_channel(self, name: str) -> None:
        self._run_change("channel set", self.live_channel, [self.live_channel, name])
        self.public_names = [*(other for other in self.public_names if other != name), name]

    def _roll_back(self) -> None:
        self._set_live_channel(self._random.choice(self.public_names))

    def _remove_version(self) -> None:
        if len(self.public_names) > 1:
            name = self.public_names.pop(self._random.randrange(len(self.public_names) - 1))
            self._run_change("unpublish", name, [name, *(["--force"] if name == self._next_name else [])])

    def _announce_version(self, base_name: str) -> str:
        name = self._next_name = self._publish_version(base_name, "--embargo")
        self._run_change("channel set", self.preload_channel, [self.preload_channel, name])
        self._schedule_switch(name)
        return name

    def _schedule_switch(self, name: str) -> None:
        self._run_change("channel set", self.live_channel, [self.live_channel, name, "--at-release"])
        self._stop_event.wait(self._random.uniform(0, 2))

    def _release_embargoed_update(self) -> None:
        name = self._announce_version(self.public_names[-1])
        if self._random.random() < 0.3:  # A hotfix, which cancels the switch.
            self.publish_update()
            self._schedule_switch(name)
        while self._random.random() < 0.35:
            cancelled_name, name = name, self._announce_version(name)
            self._run_change("unpublish", cancelled_name, [cancelled_name])
        if self._random.random() < 0.5:
            self._run_change("release", name, [name])
        else:
            unix_time_s = int(time.time()) + 3
            text = datetime.datetime.fromtimestamp(unix_time_s, datetime.timezone.utc).isoformat()
            self._run_change("release", name, [name, f"--at={text}"],
                             time.monotonic() + unix_time_s - time.time())
        if not wait_until(lambda: self._resolve_live_channel() == name):
            self._deployment.history.missed_switches.append(name)
        self.public_names.append(name)

    def _resolve_live_channel(self) -> str | None:
        info = Operation("info", self.live_channel, self._deployment.edges, timeout_s=4)
        return run_query(self._deployment, info).report.get("name")


class Console:
    """Runs a launcher's commands on one output, and records the files after each."""

    def __init__(self, deployment: Deployment, studio: Studio, generator: random.Random) -> None:
        self.studio = studio
        self.directory = Path(tempfile.mkdtemp(prefix="console", dir=deployment.directory))
        self._deployment = deployment
        self._random = generator
        self._output_path = self.directory / "game"
        self._player = Player(self._output_path, random.Random(generator.random()))

    def run_random_command(self) -> None:
        studio, generator = self.studio, self._random
        any_name = generator.choice(list(studio.sources))
        kind, name, *options = generator.choice([
            *[["fetch", studio.live_channel]] * 3, *[["fetch", any_name]] * 3,
            ["fetch", studio.preload_channel], ["fetch", studio.preload_channel, "--preload"],
            ["fetch", studio.preload_channel, "--preload", "--wait", "--deadline=4"],
            ["fetch", any_name, "--preload"], ["fetch", studio.live_channel, "--stage"],
            ["fetch", any_name, "--stage"], ["verify", studio.live_channel], ["list", "/"],
            *[["commit", ""]] * 3, ["discard", ""]])
        edges = generator.sample(self._deployment.edges, generator.randint(1, 3)) if name else []
        operation = Operation(kind, name, edges, timeout_s=generator.choice([1, 5, 10]))
        interruption = choose_interruption(generator)
        if interruption and kind in OFFLINE_KINDS:
            interruption.delay_s = generator.uniform(0, 0.05)
        change_probability = generator.choice([0, 0, 0.02, 0.2])
        if self.run_operation(operation, options, interruption, change_probability).exit_code != 0:
            self.run_operation(Operation("recover", "", []), [])

    def run_operation(self, operation: Operation, options: list[str],
                      interruption: Interruption | None = None, change_probability: float = 0) -> Operation:
        """The player changes a file with `change_probability` at each poll, up to three times."""
        def change_files() -> None:
            if len(operation.changed_paths) < 3 and self._random.random() < change_probability:
                operation.changed_paths += filter(None, [self._player.change_file()])

        operation.output = str(self._output_path)
        if operation.kind in OFFLINE_KINDS:
            operation.command = [self._deployment.program, operation.kind, operation.output]
        else:
            operation.command = [*build_client_command(self._deployment, operation), *options]
        if operation.kind == "fetch":
            operation.command.append(f"--output={operation.output}")
        elif operation.kind == "verify":
            operation.command.insert(2, operation.output)
        run_command(operation, interruption, change_files)
        operation.files = describe_tree(self._output_path)
        kept_entries = {*operation.files.values(),
                        *describe_tree(self.directory / "game.rankcast/displaced").values()}
        if operation.exit_code < 0:  # The recovery that follows must restore or displace a backup.
            kept_entries.update(describe_tree(self.directory).values())
        operation.lost_paths = [path for path, entry in self._player.user_files.items()
                                if entry not in kept_entries]
        operation.readable_names = find_readable_secrets(self.directory, list(self.studio.sources))
        self._deployment.history.operations.append(operation)
        return operation


class ReleaseWorkload(Workload):
    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment)
        self._studios = [Studio(deployment, product, self._stop_event) for product in PRODUCTS]
        self._consoles = [Console(deployment, studio, random.Random(self._random.random()))
                          for studio in self._studios * (CLIENT_COUNT // len(PRODUCTS))]

    def run_recovery_phase(self) -> None:
        """Every console installs every public version in random order, and then its live channel."""
        def install_versions(console: Console) -> None:
            names = console.studio.public_names
            for name in [*self._random.sample(names, len(names)), console.studio.live_channel]:
                self._install_version(console, name, "recovery")

        wait_for_origins(self._deployment)
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(install_versions, self._consoles))

    def _publish_without_faults(self, origins: list[str], phase: str) -> None:
        for studio in self._studios:
            studio.publish_update()
        wait_for_origins(self._deployment)

    def _fetch_from_single_origin(self, origin: str) -> None:
        """The consoles update, and a new one installs each public version."""
        def install_anew(studio: Studio, name: str) -> None:
            console = Console(self._deployment, studio, self._random)
            self._install_version(console, name, "single_origin")
            shutil.rmtree(console.directory)

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(self._install_version, console, console.studio.live_channel,
                                   "single_origin") for console in self._consoles]
            futures += [pool.submit(install_anew, studio, name)
                        for studio in self._studios for name in studio.public_names]
        for future in futures:
            future.result()

    def _install_version(self, console: Console, name: str, phase: str) -> None:
        for kind in ("fetch", "verify"):
            console.run_operation(Operation(kind, name, [self._random.choice(self._deployment.edges)], phase,
                                            timeout_s=30, expected_exit_code=0), [])

    def _list_tasks(self, concurrent_fault_count: int) -> list[Task]:
        consoles = iter(self._consoles)

        def run_console(generator: random.Random) -> None:
            console = next(consoles)
            while not self._stop_event.wait(generator.uniform(0, 0.1)):
                console.run_random_command()

        injector = FaultInjector(self._deployment, self._stop_event)
        return [*[run_console] * len(self._consoles), *(studio.run_releases for studio in self._studios),
                *[injector.inject_faults] * concurrent_fault_count]
