"""Runs the shell commands of the manual's guides on a test network."""
import os
import re

from .processes import RANKCAST, SOURCE_DIRECTORY, run_command, wait_until

LIVE_CHANNEL, NEXT_CHANNEL = "/cilverne/starfall/stable", "/cilverne/starfall/next"


class Guide:
    """The shell commands under each heading of a page. The steps share their variables."""

    def __init__(self, file_name, network, routers):
        self._directory = network.directory
        text = (SOURCE_DIRECTORY / "docs" / file_name).read_text()
        nodes = {f"origin-{number}": origin for number, origin in enumerate(network.origins, start=1)}
        for name, node in {**nodes, **routers}.items():
            text = text.replace(f"{name}.example.com:6363", node.address)
        self.steps = {section.partition("\n")[0]: "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
                      for section in text.split("\n## ")}
        self.values = self.steps.pop(next(iter(self.steps)))
        self.steps = {heading: script for heading, script in self.steps.items() if script}

    def make_command(self, script):
        return ["env", f"--chdir={self._directory}", f"PATH={RANKCAST.parent}:{os.environ['PATH']}",
                "no_proxy=*", "bash", "-euc", self.values + script]

    def run_step(self, heading):
        script = self.steps.pop(heading)
        stdout = run_command(*self.make_command(script)).stdout
        self.values += "".join(re.findall(r"^\w+=.*\n", script, re.MULTILINE))
        return stdout


def open_release_guide(network, routers):
    network.keys.enroll_node("release", "publisher").rename(network.directory / "release.pem")
    (network.directory / "routers.txt").write_text("\n".join(routers))
    return Guide("release-guide.md", network, routers)


def open_fleet_guide(network, routers, release_guide):
    guide = Guide("deployment.md", network, routers)
    guide.values = release_guide.values + f"admin={routers['edge-1'].admin_address}\n"
    return guide


def upgrade_fleet(network, routers, guide):
    (network.directory / "fleet.txt").write_text(
        "\r\n".join(f"{name} {daemon.address} {daemon.admin_address}" for name, daemon in routers.items()))
    # The mock asks this process to restart the router, and waits until it has stopped.
    mock_ssh = 'ssh() { touch "$2.request"; while [ -e "$2.request" ]; do sleep 0.05; done; }\n'
    upgrade = network.start_process(*guide.make_command(mock_ssh + guide.steps.pop("Upgrading")))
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
