"""`rollout`, `prefetch --all`, and the runbook of docs/deployment.md."""
import json
import os
import re
import signal

import pytest

from harness import RANKCAST, SOURCE_DIRECTORY, Keys, run_command, run_rankcast, wait_until

LIVE_CHANNEL = "/cilverne/starfall/stable"


@pytest.fixture
def routers(network):
    """Returns a parent and its two children, by the names of their identities."""
    network.start_origins()
    daemons = {}
    for name in ["parent", "edge-1", "edge-2"]:
        daemons[name] = network.start_router("--threads", 2, peers=[daemons["parent"]] if daemons else None,
                                             identity=network.keys.enroll_node(name, "router"))
    for daemon in daemons.values():
        wait_until(daemon.is_ready, "the router to be ready")
    return daemons


def run_survey(network, command, name, *arguments, **options):
    return json.loads(run_rankcast(command, name, "--via", network.origins[0].address, "--json", *arguments,
                                   "--network-key", network.keys.network_key, **options).stdout)


def test_rollout_counts_each_fetch_once_and_names_the_slowest_router(network, routers):
    content = network.publish_content(4_000_000)
    fetch = network.fetch_content(content, [routers["edge-1"], routers["edge-2"]])
    assert fetch["size_bytes"] == 4_000_000
    for name, rate in [("edge-1", "2Mbit/s"), ("edge-2", "200kbit/s")]:
        network.start_fetch(content, [routers[name]], "--rate-limit", rate)

    def find_two_active_fetches():
        report = run_survey(network, "rollout", content.name)
        return report if report["total"]["active_fetches"] == 2 else None

    rollout = wait_until(find_two_active_fetches, "two active fetches")
    assert (rollout["total"]["completed_fetches"], rollout["total"]["router_count"]) == (1, 3)
    assert [row["router"] for row in rollout["slowest_routers"]] == ["edge-2", "edge-1"]
    assert all(row["address"] == routers[row["router"]].address for row in rollout["routers"])
    assert rollout["unanswered"] == []
    assert sum(routers[name].get_metric("rankcast_name_completed_fetches_total") for name in routers) == 1


def test_prefetch_warms_all_routers_and_names_a_missing_one(network, routers):
    content = network.publish_content(1_000_000)
    assert run_survey(network, "rollout", content.name)["total"]["cached_share"] == 0
    assert run_survey(network, "prefetch", content.name, "--all")["warm_router_count"] == 3
    assert run_survey(network, "rollout", content.name)["total"]["cached_share"] == 1

    routers["edge-1"].terminate()
    report = run_survey(network, "prefetch", content.name, "--all", expected_code=3)
    assert report["failures"] == [{"router": "edge-1", "error": "edge-1 does not answer"}]
    inventory_path = network.make_path("inventory")
    inventory_path.write_text(f"\ufeffParent \r\n\r\n{routers['edge-2'].address} # A comment\r\n")
    small_router = network.start_router("--cache-size", "1MiB", peers=[routers["parent"]])
    large_name = network.publish_content(3_000_000).name
    wait_until(small_router.is_ready, "the router to be ready")
    assert len(run_survey(network, "prefetch", large_name, "--all", expected_code=1)["failures"]) == 2
    report = run_survey(network, "prefetch", large_name, "--all", "--inventory", inventory_path)
    assert report["warm_router_count"] == 2
    inventory_path.write_text("edge-2\nedge-3")
    report = run_survey(network, "rollout", content.name, "--inventory", inventory_path)
    assert [row["node"] for row in report["unanswered"]] == ["edge-3"]


def test_watch_repeats_and_shows_a_paused_router(network, routers):
    name = network.publish_content(1000).name
    watch = network.start_process(RANKCAST, "rollout", name, "--via", routers["edge-1"].address,
                                  "--watch", 0.5, "--network-key", network.keys.network_key)
    wait_until(lambda: "0 of 3 routers are warm" in watch.read_stdout(), "a complete result")
    routers["edge-2"].send_signal(signal.SIGSTOP)
    wait_until(lambda: re.search(r"NO ANSWER.*\nedge-2 +router", watch.read_stdout()), "the paused router")


def test_rollout_errors(network, routers):
    assert len(run_survey(network, "rollout", "/missing", expected_code=4)["routers"]) == 3
    arguments = ["rollout", "/missing", "--via", routers["parent"].address, "--network-key"]
    run_rankcast(*arguments, Keys(network.make_path("keys")).network_key, expected_code=5)
    routers["parent"].terminate()
    result = run_rankcast(*arguments, network.keys.network_key, "--timeout", 0.2, expected_code=3)
    assert "no response" in result.stderr


class Runbook:
    """Runs the commands under each heading of the section "Release night" on a test network."""

    def __init__(self, network, routers):
        self._directory = network.directory
        text = (SOURCE_DIRECTORY / "docs/deployment.md").read_text()
        section = re.search(r"\n## Release night\n(.*?)\n## ", text, re.DOTALL)[1]
        self.steps = dict(re.findall(r"### ([^\n]+)\n.*?```sh\n(.*?)```", section, re.DOTALL))
        self._values = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]
        for number, origin in enumerate(network.origins, start=1):
            self._values = self._values.replace(f"origin-{number}.example.com:6363", origin.address)
        self._values += f"admin={routers['edge-1'].admin_address}\n"
        network.keys.enroll_node("release", "publisher").rename(self._directory / "release.pem")
        (self._directory / "routers.txt").write_text("\n".join(routers))

    def make_command(self, script):
        return ["env", f"--chdir={self._directory}", f"PATH={RANKCAST.parent}:{os.environ['PATH']}",
                "no_proxy=*", "bash", "-euc", self._values + script]

    def run_step(self, heading):
        return run_command(*self.make_command(self.steps.pop(heading))).stdout


def upgrade_fleet(network, routers, runbook):
    """A mock of ssh asks this process to restart the router, and waits until it has stopped."""
    (network.directory / "fleet.txt").write_text(
        "".join(f"{name} {daemon.address} {daemon.admin_address}\n" for name, daemon in routers.items()))
    mock_ssh = 'ssh() { touch "$2.request"; while [ -e "$2.request" ]; do sleep 0.05; done; }\n'
    upgrade = network.start_process(*runbook.make_command(mock_ssh + runbook.steps.pop("Upgrade the fleet")))
    for name, daemon in routers.items():
        request_path = network.directory / f"{name}.request"
        wait_until(lambda: request_path.exists() or not upgrade.is_running(), f"the upgrade of {name}")
        assert daemon.get_status()["discovery"]["load"] == "draining"
        assert all(other.is_ready() for other in routers.values() if other is not daemon)
        daemon.terminate()
        request_path.unlink()
        daemon.arguments[daemon.arguments.index("--admin") + 1] = daemon.admin_address
        daemon.restart()
    upgrade.wait_for_exit()


def test_runbook(network, routers):
    runbook = Runbook(network, routers)
    build_path, output_path = network.directory / "build" / "game.pak", network.directory / "console"
    build_path.parent.mkdir()
    old_bytes = os.urandom(1_000_000)
    new_bytes = old_bytes + os.urandom(1_000_000)

    def fetch_channel(channel, *arguments):
        run_rankcast("fetch", channel, "--via", routers["edge-1"].address, "--trust", network.keys.public_key,
                     "--output", output_path, *arguments)
        return (output_path / "game.pak").read_bytes()

    build_path.write_bytes(old_bytes)
    run_command(*runbook.make_command('rankcast publish build/ $old "${studio[@]}"\n'
                                      'rankcast channel set $live $old "${studio[@]}"'))
    assert fetch_channel(LIVE_CHANNEL) == old_bytes
    build_path.write_bytes(new_bytes)
    runbook.run_step("Stage")
    assert "into 3 routers" in runbook.run_step("Warm")
    assert fetch_channel("/cilverne/starfall/next", "--preload") == old_bytes
    runbook.run_step("Go live")
    run_rankcast("channel", "wait", LIVE_CHANNEL, "--after", 2, "--via", routers["edge-1"].address, "--trust",
                 network.keys.public_key)
    assert fetch_channel(LIVE_CHANNEL) == fetch_channel(LIVE_CHANNEL) == new_bytes
    assert re.search(r"3 of 3 routers are warm.*\ncompleted +1 ", runbook.run_step("Watch"), re.DOTALL)
    assert re.search(r"parent.*\nok\n$", runbook.run_step("Diagnose a slow region"), re.DOTALL)
    runbook.run_step("Roll back")
    assert fetch_channel(LIVE_CHANNEL) == old_bytes
    upgrade_fleet(network, routers, runbook)
    assert run_survey(network, "rollout", LIVE_CHANNEL)["total"]["warm_router_count"] == 3
    assert runbook.steps == {}
