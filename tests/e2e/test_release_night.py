"""The steps of docs/release-guide.md on full caches, while consoles fetch over UDP and over TCP."""
import contextlib
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Content, run_command, wait_until
from harness.guides import LIVE_CHANNEL, NEXT_CHANNEL, open_fleet_guide, open_release_guide, upgrade_fleet
from test_rollout import run_survey

OLD_NAME, NEW_NAME = "/cilverne/starfall/1.9", "/cilverne/starfall/2.0"
BUILD_BYTES = 2_000_000
CACHE_SIZE = "10MiB"  # It holds both builds only after it has evicted the idle content.
IDLE_CONTENT_BYTES = 8_000_000


class Console:
    """Has one path with both edge routers, and one installation. A TCP relay passes no UDP."""

    def __init__(self, network, transport, edges, builds):
        self.output_path = network.make_path("console") / "game"
        self._network = network
        self._builds = builds
        targets = [network.start_tcp_relay(edge) for edge in edges] if transport == "tcp" else edges
        self._path = ",".join(target.address for target in targets)

    def start_fetch(self, channel, *arguments):
        return self._network.start_fetch(Content(channel, None), [self._path], *arguments,
                                         output_path=self.output_path)

    def finish_installation(self, fetch):
        """Compares the output with the version that `fetch` reports, and returns that report."""
        fetch.wait_for_exit()
        report = json.loads(fetch.read_stdout())
        assert (self.output_path / "game.pak").read_bytes() == self._builds[report["name"]]
        return report

    def install_live_version(self):
        return self.finish_installation(self.start_fetch(LIVE_CHANNEL))["name"]


@contextlib.contextmanager
def repeat_installations(consoles):
    """Each console installs the live channel anew without a pause. Yields a function that returns the names
    of the first installations that start after its call."""
    stop_event = threading.Event()
    reports = {console: [] for console in consoles}

    def run_console(console):
        while not stop_event.is_set():
            shutil.rmtree(console.output_path.parent, ignore_errors=True)
            fetch = console.start_fetch(LIVE_CHANNEL, "--rate-limit", "40Mbit/s")
            reports[console].append(console.finish_installation(fetch))

    def wait_for_installations():
        indexes = {console: len(reports[console]) + 1 for console in consoles}
        wait_until(lambda: any(future.done() and future.result() for future in futures)
                   or all(len(reports[console]) > index for console, index in indexes.items()),
                   "an installation on each console")
        return {reports[console][index]["name"] for console, index in indexes.items()}

    with ThreadPoolExecutor(len(consoles)) as pool, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [pool.submit(run_console, console) for console in consoles]
        yield wait_for_installations
    for future in futures:
        future.result()


def start_routers(network):
    origins = network.start_origins()
    routers = {}
    for name in ["parent", "edge-1", "edge-2"]:
        routers[name] = network.start_router(
            "--threads", 2, "--cache-size", CACHE_SIZE, identity=network.keys.enroll_node(name, "router"),
            peers=[routers["parent"], *origins] if routers else origins)
    wait_until(lambda: all(router.is_ready() for router in routers.values()), "the routers to be ready")
    return routers


def count_warm_routers(network, name):
    def find_complete_total():
        total = run_survey(network, "rollout", name)["total"]
        return total if total["router_count"] == 3 else None

    return wait_until(find_complete_total, "an answer of each router")["warm_router_count"]


def upgrade_beside_running_fetches(network, routers, fleet_guide, consoles):
    for origin in network.origins:
        origin.terminate()
        origin.restart()
        wait_until(origin.is_ready, "the upgraded origin")
    fetches = {console: console.start_fetch(LIVE_CHANNEL, "--rate-limit", "2Mbit/s") for console in consoles}
    upgrade_fleet(network, routers, fleet_guide)
    for console, fetch in fetches.items():
        assert console.finish_installation(fetch)["name"] == OLD_NAME


def test_runbook_with_full_caches_and_working_consoles(network):
    routers = start_routers(network)
    runbook = open_release_guide(network, routers)
    fleet_guide = open_fleet_guide(network, routers, runbook)
    builds = {OLD_NAME: os.urandom(BUILD_BYTES)}
    builds[NEW_NAME] = builds[OLD_NAME][:BUILD_BYTES // 4] + os.urandom(2 * BUILD_BYTES)
    build_path = network.directory / "build" / "game.pak"
    build_path.parent.mkdir()

    def create_consoles():
        edges = [routers["edge-1"], routers["edge-2"]]
        return [Console(network, transport, edges, builds) for transport in ("udp", "tcp")]

    idle_content = network.publish_content(IDLE_CONTENT_BYTES)
    for router in [routers["edge-1"]] * 3:  # Repeated hits make a cache keep the content.
        network.fetch_content(idle_content, [router])
    build_path.write_bytes(builds[OLD_NAME])
    runbook.run_step("Publish the first version")
    run_command(*runbook.make_command('rankcast prefetch $old --all "${network[@]}"'))
    launchers = create_consoles()
    assert {launcher.install_live_version() for launcher in launchers} == {OLD_NAME}
    build_path.write_bytes(builds[NEW_NAME])

    with repeat_installations(create_consoles()):
        runbook.run_step("Stage")
    # In a full cache, any miss after the prefetch can evict what it has stored, so no console fetches now.
    warm_command = runbook.make_command(runbook.steps["Warm"])
    assert "into 3 routers" in runbook.run_step("Warm")
    assert count_warm_routers(network, NEW_NAME) == 3

    with repeat_installations(create_consoles()) as wait_for_installations:
        run_command(*warm_command)
        for launcher in launchers:
            launcher.start_fetch(NEXT_CHANNEL, "--preload").wait_for_exit()
            assert (launcher.output_path / "game.pak").read_bytes() == builds[OLD_NAME]
        waiting_fetches = {launcher: launcher.start_fetch(NEXT_CHANNEL, "--wait") for launcher in launchers}
        assert wait_for_installations() == {OLD_NAME}
        assert all(fetch.is_running() for fetch in waiting_fetches.values())

        runbook.run_step("Go live")
        for launcher, fetch in waiting_fetches.items():
            report = launcher.finish_installation(fetch)
            assert report["name"] == NEW_NAME and report["paths"][0]["bytes_received"] < BUILD_BYTES // 4
        wait_until(lambda: launchers[0].install_live_version() == NEW_NAME, "the scheduled switch")
        assert wait_for_installations() == {NEW_NAME}
        assert runbook.run_step("Watch").startswith(f"{LIVE_CHANNEL}: ")
        assert fleet_guide.run_step("Diagnosing a slow region").endswith("\nok\n")

        runbook.run_step("Roll back")
        assert {launcher.install_live_version() for launcher in launchers} == {OLD_NAME}
        upgrade_beside_running_fetches(network, routers, fleet_guide, create_consoles())
        assert wait_for_installations() == {OLD_NAME}
    assert count_warm_routers(network, LIVE_CHANNEL) == 3
    assert set(runbook.steps) == {"Add an expansion", "Preview an update", "Replace a staged build"}
