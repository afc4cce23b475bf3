"""The access profile: consoles with and without tokens fetch from routers and from a faulty mirror."""
import random
import shutil
import signal
import subprocess
import tempfile
import threading
from pathlib import Path

from .access_checker import RESTRICTED_PREFIX, TITLE_PREFIX
from .commands import run_command, run_fetch, run_publisher, run_query
from .deployment import Deployment
from .faults import DURATIONS_S, record_fault
from .history import Operation
from .mirror_server import MIRROR_FAULTS, MirrorServer
from .trees import list_entries
from .workload import Task, Workload, choose_interruption

TOKEN_KINDS = ["valid"] * 4 + ["missing", "expired", "other_console", "other_prefix"]


class AccessWorkload(Workload):
    """The secondary key is that of the restricted prefix."""

    def __init__(self, deployment: Deployment) -> None:
        super().__init__(deployment)
        self._key_directory = deployment.directory / "secondary_keys"
        shutil.rmtree(self._key_directory)
        self._run_program("keygen", self._key_directory, f"--restrict={RESTRICTED_PREFIX}",
                          f"--network-key={deployment.directory}/keys/network.key")
        self._issue_tokens()
        for daemon in deployment.daemons.values():
            daemon.stop_process(signal.SIGTERM)
            daemon.replace_key(".pub", self._key_directory / "publisher.pub")
            daemon.start_process()
        self._mirror = deployment.enter_context(MirrorServer(deployment.directory / "mirror"))
        threading.Thread(target=self._mirror.serve_forever).start()
        deployment.callback(self._mirror.shutdown)

    def _run_program(self, *arguments: object) -> str:
        return subprocess.check_output([self._deployment.program, *map(str, arguments)], text=True,
                                       stderr=subprocess.DEVNULL).strip()

    def _issue_tokens(self) -> None:
        directory = self._key_directory
        own_key, other_key = (self._run_program("token", "keygen", directory / f"{name}.key")
                              for name in ("console", "other"))
        for kind, prefix, key, lifetime_s in [
                ("valid", TITLE_PREFIX, own_key, 86_400), ("expired", TITLE_PREFIX, own_key, 1),
                ("other_console", TITLE_PREFIX, other_key, 86_400),
                ("other_prefix", f"{TITLE_PREFIX}-2", own_key, 86_400)]:
            (directory / kind).write_text(self._run_program(
                "token", "issue", prefix, f"--issuer-key={directory}/issuer.key", f"--console={key}",
                f"--lifetime={lifetime_s}"))
        self._stop_event.wait(1)

    def _create_read(self, kind: str, name: str, edges: list[str], token: str, phase: str) -> Operation:
        directory = self._key_directory
        options = [f"--token={directory / token}", f"--console-key={directory}/console.key"]
        return Operation(kind, name, edges, phase, has_secondary_key=True, token=token,
                         options=[] if token == "missing" else options)

    def _create_final_fetch(self, name: str, edge: str, phase: str) -> Operation:
        return self._create_read("fetch", name, [edge], "valid", phase)

    def _list_tasks(self, concurrent_fault_count: int) -> list[Task]:
        return [*super()._list_tasks(concurrent_fault_count), self._fill_mirror, self._inject_mirror_faults]

    def _run_publisher(self, generator: random.Random) -> None:
        while not self._stop_event.wait(generator.uniform(0, 2)):
            is_restricted = generator.random() < 0.6
            name = f"{TITLE_PREFIX}/name{next(self._numbers)}" if is_restricted else self._create_name()
            source_path = self._create_source(name, generator.choice([1000, 300_000, 2_000_000]), generator)
            for kind in ["publish", *(["unpublish"] if generator.random() < 0.3 else [])]:
                change = Operation(kind, name, self._deployment.origins, timeout_s=8,
                                   has_secondary_key=is_restricted)
                self._stop_event.wait(3 if kind == "unpublish" else 0)
                run_publisher(self._deployment, change, source_path if kind == "publish" else None)

    def _fill_mirror(self, generator: random.Random) -> None:
        deployment = self._deployment
        addresses = [deployment.get_link_address("publisher", origin) for origin in deployment.origins]
        while not self._stop_event.wait(generator.uniform(0, 1)):
            export = Operation("mirror", "/", deployment.origins, timeout_s=4)
            export.command = [
                deployment.program, "mirror", str(self._mirror.directory),
                *(f"--origin={address}" for address in addresses),
                f"--trust={deployment.directory}/keys/publisher.pub",
                f"--trust={self._key_directory}/publisher.pub",
                f"--issuer-key={self._key_directory}/issuer.key",
                f"--network-key={deployment.directory}/keys/network.key"]
            run_command(export, choose_interruption(generator))
            data = b"".join(bytes(path) + path.read_bytes() for path in list_entries(self._mirror.directory))
            export.readable_names = [
                name for name, paths in list(self._sources.items()) if name.startswith(RESTRICTED_PREFIX)
                and (name.encode() in data or paths[0].read_bytes()[:32] in data)]
            self._history.operations.append(export)

    def _inject_mirror_faults(self, generator: random.Random) -> None:
        while not self._stop_event.wait(generator.uniform(0, 10)):
            mode = generator.choice(MIRROR_FAULTS)
            with record_fault(self._history, mode, "mirror"):
                self._mirror.mode = mode
                self._stop_event.wait(generator.choice(DURATIONS_S))
                self._mirror.mode = "normal"

    def _run_client(self, generator: random.Random) -> None:
        while not self._stop_event.wait(generator.uniform(0, 0.2)):
            kind = generator.choices(["fetch", "info", "list"], [8, 1, 1])[0]
            has_mirror = kind == "fetch" and generator.random() < 0.6
            edges = generator.sample(self._deployment.edges, generator.randint(0 if has_mirror else 1, 2))
            name = TITLE_PREFIX if kind == "list" else generator.choice(
                [*list(self._sources), f"{TITLE_PREFIX}/absent"])
            tokens = TOKEN_KINDS if name.startswith(RESTRICTED_PREFIX) else ["valid", "missing"]
            read = self._create_read(kind, name, edges, generator.choice(tokens), "faults")
            read.timeout_s, read.has_mirror = generator.choice([1, 6]), has_mirror
            if has_mirror:
                read.options.append(f"--via={self._mirror.url}")
            if not edges:
                read.options.append(f"--timeout={read.timeout_s}")
            if kind != "fetch":
                run_query(self._deployment, read)
                continue
            with tempfile.TemporaryDirectory(dir=self._deployment.directory) as directory:
                run_fetch(self._deployment, read, Path(directory) / "output", None,
                          choose_interruption(generator))
