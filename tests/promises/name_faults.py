"""The additional faults of the names profile: data loss on any origin, full disks and key changes."""
import contextlib
import filecmp
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path

from .deployment import Daemon, Deployment
from .faults import DISK_FAULTS, FaultInjector, back_up_store, flip_bits, list_damageable_files, record_fault
from .reachability import count_majority

CONTENT_LOSS_FAULTS = ["wipe", "rollback", "incremental_restore"]
WAIT_TIMEOUT_S = 60


def wait_until(predicate: Callable[[], object]) -> bool:
    """Returns False after WAIT_TIMEOUT_S."""
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline_s:
            return False
        time.sleep(0.1)
    return True


def wait_for_origins(deployment: Deployment) -> None:
    """Records the origins that do not catch up."""
    wait_until(lambda: all(map(deployment.has_caught_up, deployment.origins)))
    deployment.history.lagging_origins += [origin for origin in deployment.origins
                                           if not deployment.has_caught_up(origin)]


def restore_changed_files(backup_directory: Path, directory: Path) -> None:
    """Restores a backup as `rsync --archive --delete` does: an unchanged file keeps its inode."""
    for path in list(directory.rglob("*")):
        backup_path = backup_directory / path.relative_to(directory)
        if path.is_file() and not (backup_path.exists() and filecmp.cmp(path, backup_path, shallow=False)):
            path.unlink()
    shutil.copytree(backup_directory, directory, dirs_exist_ok=True,
                    copy_function=lambda source, copy: os.path.exists(copy) or shutil.copy2(source, copy))


def fill_disk(filler_path: Path) -> None:
    with contextlib.suppress(OSError), filler_path.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


def set_secondary_trust(deployment: Deployment, nodes: list[str], is_trusted: bool) -> None:
    key_directory = deployment.directory / ("secondary_keys" if is_trusted else "keys")
    for node in nodes:
        deployment.daemons[node].replace_key(".pub", key_directory / "publisher.pub")


def rotate_network_key(deployment: Deployment, generator: random.Random,
                       handle_step: Callable[[], object]) -> None:
    """Gives the daemons a new key in random order, and calls `handle_step` after each."""
    key_directory = Path(tempfile.mkdtemp(dir=deployment.directory))
    subprocess.run([deployment.program, "keygen", key_directory], check=True, capture_output=True)
    # Clients get both public keys in advance, as docs/identities.md requires.
    root_text = b"".join(
        subprocess.check_output([deployment.program, "export-key", "--network-key", path / "network.key"])
        for path in (deployment.directory / "keys", key_directory))
    new_trust_path = key_directory / "publisher.pub"
    for trust_path in deployment.directory.glob("*keys/publisher.pub"):
        new_trust_path.write_bytes(trust_path.read_bytes() + root_text)
        os.replace(new_trust_path, trust_path)
    for daemon in generator.sample(list(deployment.daemons.values()), len(deployment.daemons)):
        daemon.replace_key(".key", key_directory / "network.key")
        handle_step()
    os.replace(key_directory / "network.key", deployment.directory / "keys/network.key")


class NameFaultInjector(FaultInjector):
    """Until they have caught up, at most one origin has lost content, and a minority has lost records."""

    def __init__(self, deployment: Deployment, stop_event: threading.Event) -> None:
        super().__init__(deployment, stop_event)
        record_loss_limit = threading.Semaphore(count_majority(deployment.history) - 1)
        self._limits_by_kind = {
            **dict.fromkeys(CONTENT_LOSS_FAULTS, [record_loss_limit, threading.Semaphore()]),
            "record_rot": [record_loss_limit],
            "distrust": [threading.Semaphore()], "rotate_key": [threading.Semaphore()]}

    def _choose_fault(self, generator: random.Random) -> tuple[str, str]:
        origin = generator.choice(self._deployment.origins)
        disk_faults = [*CONTENT_LOSS_FAULTS, "record_rot", "backup"]
        if self._deployment.daemons[origin].disk_directory.is_mount():
            disk_faults += ["full_disk"] * 2
        target, kind = super()._choose_fault(generator)
        variant = generator.random()
        if variant < 0.2 or (target in self._deployment.origins and kind in DISK_FAULTS):
            return origin, generator.choice(disk_faults)
        if variant < 0.3:
            return "network", generator.choice(["distrust", "distrust", "rotate_key"])
        return target, kind

    def _run_fault(self, kind: str, target: str, duration_s: float, generator: random.Random) -> bool:
        if target not in ("network", *self._deployment.origins):
            return super()._run_fault(kind, target, duration_s, generator)
        with contextlib.ExitStack() as stack:
            for limit in self._limits_by_kind.get(kind, []):
                if not limit.acquire(blocking=False):
                    return False
                stack.callback(limit.release)
            if target == "network":
                self._inject_key_fault(kind, duration_s, generator)
            elif not super()._run_fault(kind, target, duration_s, generator):
                return False
            else:
                with record_fault(self._deployment.history, "catch_up", target):
                    while not (self._deployment.has_caught_up(target) or self._stop_event.wait(0.1)):
                        pass
        return True

    def _inject_key_fault(self, kind: str, duration_s: float, generator: random.Random) -> None:
        deployment, nodes = self._deployment, list(self._deployment.daemons)
        with record_fault(deployment.history, kind, "network"):
            if kind == "rotate_key":
                step_time_s = duration_s / len(nodes)
                rotate_network_key(deployment, generator, lambda: self._stop_event.wait(step_time_s))
            else:
                nodes = generator.sample(nodes, generator.choice([1, len(nodes) // 2, len(nodes)]))
                set_secondary_trust(deployment, nodes, False)
                self._stop_event.wait(duration_s)
                set_secondary_trust(deployment, nodes, True)

    def _inject_daemon_fault(self, kind: str, daemon: Daemon, duration_s: float,
                             generator: random.Random) -> None:
        if kind != "full_disk":
            super()._inject_daemon_fault(kind, daemon, duration_s, generator)
            return
        filler_path = daemon.disk_directory / "filler"
        end_s = time.monotonic() + duration_s
        while not self._stop_event.wait(0.01) and time.monotonic() < end_s:
            fill_disk(filler_path)
        filler_path.unlink(missing_ok=True)

    def _damage_disk(self, kind: str, daemon: Daemon, generator: random.Random) -> None:
        if kind == "backup":
            back_up_store(daemon)
        elif kind == "incremental_restore":
            restore_changed_files(daemon.backup_directory, daemon.data_directory)
        elif kind == "record_rot":
            flip_bits([path for path in list_damageable_files(daemon.data_directory)
                       if path.parent.name in ("records", "mirror")], generator)
        else:
            super()._damage_disk(kind, daemon, generator)
