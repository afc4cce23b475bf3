"""The topology and the schedule that all machines derive from the same arguments."""
import itertools
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from ..crowd_workload import PORT_BITS_PER_S
from ..deployment import Deployment
from ..history import History

DAEMON_PORT = 6363
PROBE_PORT = 6364
ADMIN_PORT = 9363
# After the load, origins catch up, then clients fetch every name, and then all nodes stop.
CATCH_UP_S = 20
FINAL_FETCH_S = 20
SHUTDOWN_DELAY_S = 15


@dataclass
class Settings:
    hosts: dict[str, str]
    start_time_s: float  # Unix time. The machines' clocks must agree within a few seconds.
    duration_s: float
    seed: int
    profile: str

    def list_nodes(self, role: str) -> list[str]:
        return sorted(node for node in self.hosts if node.startswith(role))

    def list_links(self) -> list[tuple[str, str]]:
        """The first node of a link names the second as its peer, router or origin."""
        origins, parents, edges, clients = map(self.list_nodes, ["origin", "parent", "edge", "client"])
        return [*itertools.combinations(origins, 2), *itertools.product([*parents, "publisher"], origins),
                *itertools.combinations(parents, 2), *itertools.product(edges, parents),
                *itertools.product(clients, edges)]

    def get_elapsed_time(self) -> float:
        return time.time() - self.start_time_s

    def sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0, elapsed_s - self.get_elapsed_time()))

    def get_shutdown_time(self) -> float:
        return self.duration_s + CATCH_UP_S + FINAL_FETCH_S + SHUTDOWN_DELAY_S


class MachineDeployment(Deployment):
    """The view of one node. Links have no relays, and only the node's own daemon is in `daemons`."""

    def __init__(self, program: Path, directory: Path, settings: Settings, node: str,
                 listen_host: str) -> None:
        super().__init__(program, directory, History(settings.seed))
        self.settings = settings
        self.node = node
        self.listen_host = listen_host
        self.origins, self.parents, self.edges = map(settings.list_nodes, ["origin", "parent", "edge"])
        self.routers = self.parents + self.edges

    def copy_keys(self, key_directory: Path) -> None:
        shutil.copytree(key_directory, self.directory / "keys", dirs_exist_ok=True)

    def get_address(self, node: str) -> str:
        """Returns the admin address, which only the node's own machine uses."""
        return f"{self.listen_host}:{ADMIN_PORT}"

    def get_link_address(self, source: str, target: str) -> str:
        return f"{self.settings.hosts[target]}:{DAEMON_PORT}"

    def hash_stored_files(self, origin: str, content_id: str = "*") -> list[str]:
        return super().hash_stored_files(origin, content_id) if origin == self.node else []

    def build_daemon_command(self) -> list[str]:
        """The routers' memory is smaller than the contents, so that they also serve from their disks."""
        data_directory = self.directory / self.node / "data"
        arguments: list[object]
        if self.node in self.origins:
            arguments = ["origin", "--store", data_directory, "--origin-count", len(self.origins)]
        else:
            arguments = ["router", "--cache-size", "16MiB", "--disk-cache", data_directory,
                         "--disk-cache-size", "128MiB"]
        if self.settings.profile == "crowd" and self.node in self.edges:
            arguments += ["--egress-limit", f"{PORT_BITS_PER_S}bit/s"]
        arguments += [f"--peer={self.get_link_address(source, target)}"
                      for source, target in self.settings.list_links() if source == self.node]
        arguments += [f"--listen={self.listen_host}:{DAEMON_PORT}", f"--admin={self.get_address(self.node)}",
                      f"--trust={self.directory}/keys/publisher.pub",
                      f"--network-key={self.directory}/keys/network.key"]
        return [self.program, *map(str, arguments)]
