"""The servers and clients that the benchmark compares."""

import abc
import contextlib
import dataclasses
import os
import shutil
import subprocess
import time
from pathlib import Path

from topology import (BUILD_DIRECTORY, SERVER_ADDRESS, Command, Host, Namespace, Process, Topology,
                      get_client_address, read_line)

RANKCAST = Path(os.environ.get("RANKCAST", BUILD_DIRECTORY / "bin/rankcast"))
CONTENT_NAME = "/bench/patch"
URL = f"http://{SERVER_ADDRESS}:8080/patch.bin"
ROUTER_ADDRESS = f"{SERVER_ADDRESS}:6363"
ORIGIN_ADDRESSES = ["127.0.0.1:7001", "127.0.0.1:7002"]


def write_random_file(path: Path, size_bytes: int) -> None:
    subprocess.run(["dd", "if=/dev/urandom", f"of={path}", "bs=1M", f"count={size_bytes}B", "status=none"],
                   check=True)


class Content:
    """Random bytes, as a file for nginx and as a published store for an origin."""

    def __init__(self, directory: Path, size_bytes: int, log_path: Path,
                 binary_path: Path = RANKCAST, is_restricted: bool = False) -> None:
        """Creates `directory`, or reuses it if an earlier run has published `size_bytes` there."""
        self.binary_path = binary_path
        self.directory = directory
        self.path = directory / "patch.bin"
        self.trust_option = f"--trust={directory}/publisher.pub"
        self.network_key_option = f"--network-key={directory}/network.key"
        marker_path = directory / f"published-{size_bytes}"
        if marker_path.exists():
            return
        directory.mkdir()
        subprocess.run([binary_path, "keygen", directory, *(["--restrict=/"] if is_restricted else [])],
                       check=True, stdout=subprocess.DEVNULL)
        with contextlib.ExitStack() as cleanup:
            namespace = Namespace(cleanup, log_path)
            for index, address in enumerate(ORIGIN_ADDRESSES):
                self.start_origin(namespace, address, directory / f"store{index}")
            self.publish_files(namespace, size_bytes)
        marker_path.touch()

    def publish_files(self, namespace: Namespace, size_bytes: int) -> None:
        write_random_file(self.path, size_bytes)
        self.publish_file(namespace, self.path, CONTENT_NAME)

    def publish_file(self, namespace: Namespace, path: Path, name: str, *options: str) -> None:
        read_line(namespace.start_process(
            [self.binary_path, "publish", path, name, f"--key={self.directory}/publisher.key", "--json",
             self.network_key_option, *(f"--origin={address}" for address in ORIGIN_ADDRESSES), *options]))

    def start_origin(self, namespace: Namespace, address: str, store_directory: Path) -> None:
        read_line(namespace.start_process(
            [self.binary_path, "origin", "--listen", address, "--store", store_directory, self.trust_option,
             self.network_key_option, f"--origin-count={len(ORIGIN_ADDRESSES)}"]))


@dataclasses.dataclass
class Peer(abc.ABC):
    topology: Topology
    content: Content
    directory: Path  # Private to this run of the peer.
    tcp_algorithm: str

    def get_output_path(self) -> Path:
        return self.directory / "output.bin"

    @abc.abstractmethod
    def start_server(self) -> Process:
        """Starts the process that the client talks to, and waits until it is ready."""

    @abc.abstractmethod
    def get_client_command(self, source_addresses: list[str], expects_faults: bool) -> Command:
        """With `expects_faults`, a TCP client gets short timeouts, which would cost it time otherwise."""


def link_or_copy_file(source: str, destination: str) -> None:
    """Shares the payload between runs, but not the store's lock."""
    if os.path.getsize(source) >= 1_000_000:
        os.link(source, destination)
    else:
        shutil.copy(source, destination)


class Rankcast(Peer):
    """One origin behind one router, whose cache is empty."""

    def start_origin(self) -> None:
        store_directory = self.directory / "store"
        if not store_directory.exists():
            shutil.copytree(self.content.directory / "store0", store_directory,
                            copy_function=link_or_copy_file)
            self.content.start_origin(self.topology.server, ORIGIN_ADDRESSES[0], store_directory)

    def start_server(self, *options: str) -> Process:
        self.start_origin()
        router = self.topology.server.start_process(
            [self.content.binary_path, "router", "--listen", ROUTER_ADDRESS, "--peer", ORIGIN_ADDRESSES[0],
             "--threads=1", "--cache-size=256MiB", self.content.trust_option,
             self.content.network_key_option, *options])
        read_line(router)
        return router

    def get_client_command(self, source_addresses: list[str], expects_faults: bool) -> Command:
        return [self.content.binary_path, "fetch", CONTENT_NAME, "--quiet", self.content.trust_option,
                "--output", self.get_output_path(),
                *(f"--via={ROUTER_ADDRESS},source={address}" for address in source_addresses)]


def start_nginx(host: Host, directory: Path, root_directory: Path, listen_address: str = "8080",
                command_prefix: tuple[str, ...] = ()) -> Process:
    """Writes the configuration to `directory`, and waits until nginx is ready."""
    pid_path = directory / "nginx.pid"
    pid_path.unlink(missing_ok=True)
    temporary_paths = "".join(f"{module}_temp_path {directory}/{module};"
                              for module in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    configuration_path = directory / "nginx.conf"
    configuration_path.write_text(f"""
        daemon off; master_process off; pid {pid_path}; events {{ worker_connections 1000; }}
        http {{
          access_log off; sendfile on; tcp_nopush on; {temporary_paths}
          server {{ listen {listen_address}; root {root_directory}; }}
        }}""")
    server = host.start_process([*command_prefix, "nginx", "-e", "stderr", "-c", configuration_path])
    while not pid_path.exists():
        if server.poll() is not None:
            raise RuntimeError(f"nginx has exited with code {server.returncode}")
        time.sleep(0.01)
    return server


class HttpPeer(Peer):
    command_prefix: tuple[str, ...] = ()

    def start_server(self) -> Process:
        self.topology.set_tcp_congestion_control(self.tcp_algorithm)
        return self.start_nginx()

    def start_nginx(self) -> Process:
        return start_nginx(self.topology.server, self.directory, self.content.directory,
                           command_prefix=self.command_prefix)


class Aria2(HttpPeer):
    def get_client_command(self, source_addresses: list[str], expects_faults: bool) -> Command:
        fault_options = ["--timeout=1", "--connect-timeout=1", "--retry-wait=1"] if expects_faults else []
        return ["aria2c", "--no-conf", "--quiet", f"--no-proxy={SERVER_ADDRESS}", "--disable-ipv6",
                f"--multiple-interface={','.join(source_addresses)}", "--split=16", "--min-split-size=1M",
                "--max-connection-per-server=16", "--file-allocation=none", "--max-tries=0", *fault_options,
                f"--dir={self.directory}", f"--out={self.get_output_path().name}", URL]


class Curl(HttpPeer):
    """Uses the first link only, and resumes after every error."""

    def get_client_command(self, source_addresses: list[str], expects_faults: bool) -> Command:
        return ["sh", "-c", 'until "$@"; do sleep 0.1; done', "sh", *self.command_prefix, "curl", "-fsS",
                "--noproxy", "*", "--interface", source_addresses[0], "--continue-at", "-",
                "--output", self.get_output_path(), URL]


class Mptcp(Curl):
    command_prefix = ("mptcpize", "run")

    def start_server(self) -> Process:
        self.topology.server.run_ip_commands("mptcp limits set subflows 2")
        self.topology.client.run_ip_commands("mptcp limits set subflows 2", "mptcp endpoint flush",
                                             f"mptcp endpoint add {get_client_address(2)} dev link2 subflow")
        return super().start_server()


PEER_TYPES: dict[str, type[Peer]] = {"rankcast": Rankcast, "aria2c": Aria2, "mptcp": Mptcp, "curl": Curl}


def create_peer(name: str, topology: Topology, content: Content, directory: Path) -> Peer:
    """`name` is "rankcast" or PROGRAM-ALGORITHM, such as "curl-bbr"."""
    directory.mkdir()
    program, _, algorithm = name.partition("-")
    return PEER_TYPES[program](topology, content, directory, algorithm)
