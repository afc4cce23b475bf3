"""A network of an earlier release is upgraded one node at a time, while consoles of both releases load it."""
import contextlib
import functools
import itertools
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import DIFF_COMMAND, RANKCAST, Content, run_command, wait_until
from harness.network import Fetch
from test_discovery import start_public_router, wait_for_announcements

CHANNEL = "/game/stable"
ARCHIVE_BYTES = 300_000
CHANGED_BYTES = 30_000
TASK_INTERVAL_S = 0.2
PATCH_BYTES = 6_000_000
EDGE_ARGUMENTS = ("--threads", 2, "--egress-limit", "12Mbit/s")
# The links of the patch consoles add up to twice both ports, and their backlog lasts 16 s.
PATCH_CONSOLES_PER_RELEASE = 4
PATCH_ARGUMENTS = ("--rate-limit", "6Mbit/s")


class Fleet:
    """Three origins, a parent router with a disk cache, and two edge routers in different regions."""

    def __init__(self, network):
        self.network = network
        self.versions = {}
        network.start_origins(3)
        self.parent = network.start_router("--disk-cache", network.make_path("cache"), "--disk-cache-size",
                                           "64MiB")
        self.edges = [start_public_router(network, prefix, *EDGE_ARGUMENTS, peers=[self.parent])
                      for prefix in ("127.0.0.0/8", "192.0.2.0/24")]
        for edge in self.edges:
            wait_for_announcements(edge, 2)

    def publish_version(self, *arguments):
        """Each version changes a part of its predecessor's archive, and replaces its map."""
        base = next(reversed(self.versions.values()), None)
        version = Content(f"/game/{len(self.versions)}", self.network.make_path("tree"))
        version.path.mkdir()
        archive = (base.path / "archive").read_bytes() if base else os.urandom(ARCHIVE_BYTES)
        (version.path / "archive").write_bytes(archive[CHANGED_BYTES:] + os.urandom(CHANGED_BYTES))
        (version.path / f"map-{len(self.versions)}").write_bytes(os.urandom(1000))
        base_arguments = ["--base", base.name] if base else []
        self.network.start_publish(version, *base_arguments, *arguments).wait_for_exit()
        self.versions[version.name] = version
        return version

    def start_fetch(self, program, content, output_path, *arguments, routers=None):
        """Without `routers`, the console lists both edge routers and follows their referrals and offers."""
        path = ",".join([*(router.address for router in routers or self.edges),
                         "pinned" if routers else f"cache={output_path.with_name('routers')}"])
        output_path.parent.mkdir(exist_ok=True)
        return self.network.start_process(
            program, "fetch", content.name, "--via", path, "--trust", self.network.keys.public_key,
            "--output", output_path, "--json", *arguments, process_class=Fetch, content=content,
            output_path=output_path)

    def install_version(self, program, name, output_path, *arguments, **options):
        """Compares the output with the version that the fetch reports, and returns that report."""
        fetch = self.start_fetch(program, Content(name, None), output_path, *arguments, **options)
        fetch.wait_for_exit()
        report = json.loads(fetch.read_stdout())
        run_command(*DIFF_COMMAND, self.versions[report["name"]].path, output_path)
        return report

    def upgrade_node(self, node):
        """Consoles that are still on a drained edge router fail over."""
        if node is self.edges[0]:
            wait_until(lambda: node.get_metric("rankcast_egress_limit_waits_total") > 0, "a full port")
        if node in self.edges:
            drain = self.network.start_process(RANKCAST, "drain", "--router", node.address, "--network-key",
                                               self.network.keys.network_key)
            wait_until(lambda: node.get_status()["discovery"]["load"] == "draining", "the drain to start")
            drain.kill()
        node.terminate()
        node.arguments[0] = str(RANKCAST)
        public_address, node.address = node.address, node.arguments[node.arguments.index("--listen") + 1]
        node.restart()
        node.address = public_address
        wait_until(node.is_ready, f"{public_address} to be ready after its upgrade")


@contextlib.contextmanager
def repeat_tasks(tasks):
    """Repeats each task on its own thread. Yields a function that raises the first failure."""
    stop_event = threading.Event()

    def repeat_task(task):
        while not stop_event.wait(TASK_INTERVAL_S):
            task()

    def raise_failure():
        for future in futures:
            if future.done():
                future.result()

    with ThreadPoolExecutor(len(tasks)) as pool, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [pool.submit(repeat_task, task) for task in tasks]
        yield raise_failure
    raise_failure()


class Launcher:
    """Updates one installation from the channel."""

    def __init__(self, fleet, program, routers=None):
        self.installed_name = None
        self._fleet = fleet
        self._program = program
        self._routers = routers
        self._output_path = fleet.network.make_path("console") / "game"

    def update_installation(self):
        self.installed_name = self._fleet.install_version(self._program, CHANNEL, self._output_path,
                                                          routers=self._routers)["name"]


@pytest.mark.parametrize("variable", ["RANKCAST_342685E3", "RANKCAST_FE78E7EC"], ids=["0.4.0", "0.5.0"])
def test_no_fetch_fails_and_all_stored_data_opens(network, variable):
    released_program = os.environ.get(variable) or pytest.skip(f"needs {variable}")
    programs = [released_program, RANKCAST]
    network.programs = dict.fromkeys(network.programs, released_program)
    fleet = Fleet(network)
    patch = network.publish_content(PATCH_BYTES)
    network.change_name("channel", "set", CHANNEL, fleet.publish_version().name)
    tcp_relays = [network.start_tcp_relay(edge) for edge in fleet.edges]
    launchers = [Launcher(fleet, program, routers) for program in programs for routers in (None, tcp_relays)]

    def fetch_patch(program):
        output_path = network.make_path("console") / "patch"
        fleet.start_fetch(program, patch, output_path, *PATCH_ARGUMENTS).wait_for_success()
        output_path.unlink()

    tasks = [launcher.update_installation for launcher in launchers]
    tasks += [functools.partial(fetch_patch, program) for program in programs * PATCH_CONSOLES_PER_RELEASE]
    with repeat_tasks(tasks) as raise_failure:
        def release_version(version):
            network.change_name("release", version.name)
            network.change_name("channel", "set", CHANNEL, version.name)
            wait_until(lambda: raise_failure() or {launcher.installed_name for launcher in launchers} ==
                       {version.name}, f"each launcher to install {version.name}")

        # Each version is under embargo during an upgrade, so the origins must keep its release key.
        for node in [*network.origins, fleet.parent, *fleet.edges]:
            version = fleet.publish_version("--embargo")
            fleet.upgrade_node(node)
            release_version(version)
        network.programs["publisher"] = RANKCAST
        adoptions = itertools.chain.from_iterable(("--adopt", name) for name in fleet.versions)
        release_version(fleet.publish_version("--embargo", *adoptions))

    def read_all_contents(node):
        fleet.start_fetch(RANKCAST, patch, network.make_path("console") / "patch",
                          routers=[node]).wait_for_success()
        for name in fleet.versions:
            fleet.install_version(RANKCAST, name, network.make_path("console") / "game", routers=[node])

    for origin in network.origins:
        read_all_contents(origin)
    assert fleet.parent.get_metric("rankcast_disk_cache_hits_total") > 0
    assert fleet.parent.get_metric("rankcast_disk_cache_corrupt_total") == 0
