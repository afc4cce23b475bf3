"""Random faults of daemons, disks and links."""
import contextlib
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from .deployment import Daemon, Deployment
from .history import Fault, History

PROCESS_FAULTS = ["kill", "kill", "terminate", "pause"]
DISK_FAULTS = ["wipe", "rollback", "bit_rot"]
LINK_FAULTS = ["partition", "drop_upstream", "drop_downstream", "flap", "mutate", "rebind"]
# The two longest exceed the expiry times of client sessions (5 s) and of other sessions (10 s).
DURATIONS_S = [0, 0.1, 0.5, 0.5, 1, 1, 2, 2, 3, 6, 11]


def list_damageable_files(directory: Path) -> list[Path]:
    """An origin refuses to start with a damaged `identity`, so that is skipped."""
    return sorted(path for path in directory.rglob("*")
                  if path.is_file() and path.stat().st_size and path.name != "identity")


def flip_bits(paths: list[Path], generator: random.Random) -> None:
    """Damages up to 8 of `paths`."""
    for path in generator.sample(paths, min(8, len(paths))):
        size_bytes = path.stat().st_size
        with path.open("r+b") as file:
            for offset in generator.sample(range(size_bytes), 1 + size_bytes // 1_000_000):
                file.seek(offset)
                value = file.read(1)[0]
                file.seek(offset)
                file.write(bytes([value ^ 1]))


def back_up_store(daemon: Daemon) -> None:
    shutil.rmtree(daemon.backup_directory, ignore_errors=True)
    shutil.copytree(daemon.data_directory, daemon.backup_directory)


@contextlib.contextmanager
def record_fault(history: History, kind: str, target: str) -> Iterator[None]:
    fault = Fault(kind, target, time.monotonic())
    history.faults.append(fault)
    yield
    fault.end_s = time.monotonic()


class FaultInjector:
    """Of the origins, only origin0 loses data, so that one of two confirmed copies always remains."""

    def __init__(self, deployment: Deployment, stop_event: threading.Event) -> None:
        self._deployment = deployment
        self._stop_event = stop_event
        self._locks = {target: threading.Lock() for target in [*deployment.daemons, *deployment.links]}

    def inject_faults(self, generator: random.Random) -> None:
        """Injects one fault at a time until the stop event. Several threads can call it."""
        while not self._stop_event.wait(generator.uniform(0, 0.5)):
            target, kind = self._choose_fault(generator)
            duration_s = generator.choice(DURATIONS_S)
            self._run_fault(kind, target, duration_s, generator)

    def _run_fault(self, kind: str, target: str, duration_s: float, generator: random.Random) -> bool:
        """Returns False, without a fault, if `target` already has one."""
        if not self._locks[target].acquire(blocking=False):
            return False
        with record_fault(self._deployment.history, kind, target):
            if target in self._deployment.links:
                self._inject_link_fault(kind, target, duration_s)
            else:
                self._inject_daemon_fault(kind, self._deployment.daemons[target], duration_s, generator)
        self._locks[target].release()
        return True

    def _choose_fault(self, generator: random.Random) -> tuple[str, str]:
        deployment = self._deployment
        client_links = [f"client-{edge}" for edge in deployment.edges]
        with_disk = [node for node in ["origin0", *deployment.routers]
                     if node == "origin0" or "--disk-cache" in deployment.daemons[node].command]
        targets, kinds = generator.choice([
            (deployment.origins, PROCESS_FAULTS), (deployment.routers, PROCESS_FAULTS),
            (deployment.routers, PROCESS_FAULTS), (["origin0"], DISK_FAULTS), (with_disk, DISK_FAULTS),
            (list(deployment.links), LINK_FAULTS), (list(deployment.links), LINK_FAULTS),
            (client_links, [*LINK_FAULTS, "forge", "forge", "forge"])])
        return generator.choice(targets), generator.choice(kinds)

    def _inject_link_fault(self, kind: str, target: str, duration_s: float) -> None:
        link = self._deployment.links[target]
        modes = ["partition", "normal"] * 5 if kind == "flap" else [kind]
        for mode in modes:
            link.set_mode(mode)
            self._stop_event.wait(duration_s / len(modes))
        link.set_mode("normal")

    def _inject_daemon_fault(self, kind: str, daemon: Daemon, duration_s: float,
                             generator: random.Random) -> None:
        if kind == "pause":
            daemon.send_signal(signal.SIGSTOP)
            self._stop_event.wait(duration_s)
            daemon.send_signal(signal.SIGCONT)
            return
        daemon.stop_process(signal.SIGTERM if kind == "terminate" else signal.SIGKILL)
        if daemon.data_directory.exists():
            self._damage_disk(kind, daemon, generator)
        self._stop_event.wait(duration_s)
        daemon.start_process()

    def _damage_disk(self, kind: str, daemon: Daemon, generator: random.Random) -> None:
        """The first rollback of a directory makes the backup that later ones restore."""
        if kind == "bit_rot":
            flip_bits(list_damageable_files(daemon.data_directory), generator)
        elif kind == "wipe":
            shutil.rmtree(daemon.data_directory)
        elif kind == "rollback" and daemon.backup_directory.exists():
            shutil.rmtree(daemon.data_directory)
            shutil.copytree(daemon.backup_directory, daemon.data_directory)
        elif kind == "rollback":
            back_up_store(daemon)
