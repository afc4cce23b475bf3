"""A random topology of origin, router and relay processes on one loopback address."""
import contextlib
import hashlib
import ipaddress
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from .history import DaemonExit, History
from .witnesses import remove_witnesses

# Below the ephemeral range, so that no other socket takes the port of a killed daemon.
FIRST_PORT = 21000
EXIT_TIMEOUT_S = 60


def hash_file(path: Path) -> str | None:
    """Returns the SHA-256 of `path`, or None if it does not exist."""
    try:
        return hashlib.sha256(path.read_bytes()).hexdigest()
    except FileNotFoundError:
        return None


class Daemon:
    def __init__(self, name: str, command: list[str], directory: Path, history: History) -> None:
        self.name = name
        self.command = command
        self.disk_directory = directory / name
        self.data_directory = self.disk_directory / "data"  # The store or the disk cache.
        self.backup_directory = self.disk_directory.with_suffix(".backup")
        self._history = history
        self._process: subprocess.Popen[bytes] | None = None
        self._start_lock = threading.Lock()  # SIGHUP would kill a process that is not ready.

    def start_process(self) -> None:
        """Returns when the daemon is ready or has exited. stop_process() records an early exit."""
        with self._start_lock, self.disk_directory.with_suffix(".log").open("a") as log:
            print(f"start at {time.monotonic():.3f} s:", *self.command, file=log, flush=True)
            self._process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=log)
            assert self._process.stdout
            self._process.stdout.readline()

    def replace_key(self, suffix: str, key_path: Path) -> None:
        """Copies `key_path` over the daemon's key file with `suffix`, and reloads a running daemon."""
        with self._start_lock:
            new_path = shutil.copy(key_path, self.disk_directory.with_suffix(".new"))
            os.replace(new_path, self.disk_directory.with_suffix(suffix))
            if self._process:
                self._process.send_signal(signal.SIGHUP)

    def has_exited(self) -> bool:
        return not self._process or self._process.poll() is not None

    def send_signal(self, signal_number: int) -> None:
        assert self._process
        self._process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        with self._start_lock:
            process, self._process = self._process, None
        if not process:
            return
        with process:
            process.send_signal(signal_number)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(EXIT_TIMEOUT_S)
            process.kill()
        expected_code = 0 if signal_number == signal.SIGTERM else -signal_number
        self._history.daemon_exits.append(
            DaemonExit(self.name, time.monotonic(), process.returncode, expected_code))


class Link:
    def __init__(self, host: str, port: int, target_port: int, generator: random.Random) -> None:
        self.address = f"{host}:{port}"
        arguments = [sys.executable, "-I", Path(__file__).with_name("relay.py"), host, port, target_port,
                     generator.choice([0, 0.01, 0.05, 0.1]), generator.getrandbits(32)]
        self.process = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, bufsize=0)
        assert self.process.stdout and self.process.stdout.readline(), f"no relay on {self.address}"

    def set_mode(self, mode: str) -> None:
        assert self.process.stdin
        self.process.stdin.write(f"{mode}\n".encode())


class Deployment(contextlib.ExitStack):
    """Two or more origins, two parent routers and three edge routers, with a relay on every link."""

    def __init__(self, program: Path, directory: Path, history: History, max_origin_count: int = 4,
                 has_origin_links: bool = True) -> None:
        super().__init__()
        self.program = str(program)
        self.directory = directory
        self.history = history
        self.daemons: dict[str, Daemon] = {}
        self.links: dict[str, Link] = {}
        self._random = random.Random(f"{history.seed} topology")
        self.origins = [f"origin{index}" for index in range(self._random.randint(2, max_origin_count))]
        self._has_origin_links = has_origin_links
        self.parents = ["parent0", "parent1"]
        self.edges = ["edge0", "edge1", "edge2"]
        self.routers = self.parents + self.edges
        # A process ID has at most 22 bits, so concurrent runs get distinct addresses in 127.64.0.0/10.
        self._host = str(ipaddress.IPv4Address("127.64.0.0") + os.getpid())
        self._free_ports = itertools.count(FIRST_PORT)
        self._ports = dict(zip(self.origins + self.routers, self._free_ports))

    def mount_origin_disks(self) -> None:
        """Gives each origin a file system that can be filled. Call it before start_processes()."""
        for origin in self.origins:
            path = self.directory / origin
            subprocess.run(["mount", "--mkdir", "-t", "tmpfs", "-o", "size=128M", "tmpfs", path], check=True)
            self.callback(subprocess.check_call, ["umount", path])

    def start_processes(self) -> None:
        for key_directory in ("keys", "secondary_keys", "untrusted_keys"):
            network = [] if key_directory == "keys" else [f"--network-key={self.directory}/keys/network.key"]
            subprocess.run([self.program, "keygen", self.directory / key_directory, *network], check=True,
                           capture_output=True)
        self.callback(remove_witnesses, (self.daemons[origin].data_directory for origin in self.origins))
        for node in self._ports:
            self.daemons[node] = Daemon(node, self._build_command(node), self.directory, self.history)
            self.daemons[node].disk_directory.mkdir(exist_ok=True)
            self.daemons[node].replace_key(".key", self.directory / "keys/network.key")
            self.daemons[node].replace_key(".pub", self.directory / "secondary_keys/publisher.pub")
            self.callback(self.daemons[node].stop_process)
        for source, target in self._choose_links():
            link = Link(self._host, next(self._free_ports), self._ports[target], self._random)
            self.enter_context(link.process)
            self.links[f"{source}-{target}"] = link
            if source in self.daemons:
                self.daemons[source].command += ["--peer", link.address]
        self.history.links = list(self.links)
        for daemon in self.daemons.values():
            daemon.start_process()

    def get_address(self, node: str) -> str:
        return f"{self._host}:{self._ports[node]}"

    def get_link_address(self, source: str, target: str) -> str:
        return self.links[f"{source}-{target}"].address

    def has_caught_up(self, origin: str) -> bool:
        """Whether `origin` reports that it votes and holds all published content."""
        result = subprocess.run([self.program, "status", self.get_address(origin), "--json"],
                                capture_output=True)
        if result.returncode != 0:
            return False
        status = json.loads(result.stdout)
        return bool(status["voting"]["state"] == "current" and status["store"]["replication_backlog"] == 0)

    def hash_stored_files(self, origin: str, content_id: str = "*") -> list[str]:
        paths = (self.daemons[origin].data_directory / "content").glob(f"{content_id}.data")
        try:
            return [sha256 for path in paths if (sha256 := hash_file(path))]
        except FileNotFoundError:  # A fault has removed the store.
            return []

    def _choose_links(self) -> list[tuple[str, str]]:
        optional_links = [("parent0", "parent1"), ("edge0", "edge1"), ("edge1", "edge2"),
                          ("edge2", "parent0")]
        origin_links = list(itertools.combinations(self.origins, 2)) if self._has_origin_links else []
        return [*origin_links, *itertools.product(self.parents, self.origins),
                *itertools.product(self.edges[:2], self.parents), ("edge2", "parent1"),
                *(link for link in optional_links if self._random.random() < 0.5),
                *(("client", edge) for edge in self.edges),
                *(("publisher", origin) for origin in self.origins)]

    def _build_command(self, node: str) -> list[str]:
        data_directory = self.directory / node / "data"
        arguments: list[object]
        if node in self.origins:
            arguments = ["origin", "--store", data_directory, "--origin-count", len(self.origins),
                         "--scrub-interval", 5, "--cache-size", self._random.choice(["8MiB", "256MiB"])]
        else:
            arguments = ["router", "--threads", self._random.choice([1, 2, 4]),
                         "--cache-size", self._random.choice(["1MiB", "4MiB", "16MiB", "256MiB"])]
            if self.history.port_bits_per_s and node in self.edges:
                arguments += ["--egress-limit", f"{self.history.port_bits_per_s}bit/s"]
            if self._random.random() < 0.5:
                arguments += ["--disk-cache", data_directory,
                              "--disk-cache-size", self._random.choice(["16MiB", "128MiB"])]
        arguments += ["--listen", self.get_address(node), "--admin", self.get_address(node),
                      "--trust", self.directory / "keys/publisher.pub",
                      "--trust", self.directory / f"{node}.pub",
                      "--network-key", self.directory / f"{node}.key"]
        return [self.program, *map(str, arguments)]
