"""A revoked router is cut off in every order of its revocation, a key rotation, its reload and a restart."""
import itertools
import shutil

import pytest

from harness import Keys, run_rankcast, wait_until
from harness.network import repeat_option
from test_identity import list_error_reasons


class Fleet:
    """Two origins, the router `core`, and behind it the router `stolen`. Each method is one step."""

    def __init__(self, network):
        self._network = network
        self._new_keys = Keys(network.make_path("keys"))
        self._identity_paths = {name: network.keys.enroll_node(name, "router") for name in ("core", "stolen")}
        self._state_directory = network.make_path("state")
        origins = network.start_origins()
        self.core = network.start_router("--threads", 2, "--state-directory", self._state_directory,
                                         identity=self._identity_paths["core"])
        self.stolen = network.start_router(peers=[self.core], identity=self._identity_paths["stolen"])
        self._honest_nodes = [*origins, self.core]
        wait_until(self.stolen.is_ready, "the first connection")

    def revoke_router(self):
        run_rankcast("revoke", "stolen", *repeat_option("--origin", self._network.origins), "--network-key",
                     self._network.keys.network_key)
        wait_until(lambda: list(self._state_directory.glob("revoked-nodes/*.revocation")),
                   "the core to store the revocation")

    def rotate_key(self):
        shutil.copyfile(self._new_keys.network_key, self._network.keys.network_key)
        self._new_keys.enroll_node("core", "router").replace(self._identity_paths["core"])
        for daemon in self._honest_nodes:
            assert "reloaded" in daemon.reload_config()

    def reload_router(self):
        """The operator enrolls every name under the new key, also that of the stolen router."""
        self._new_keys.enroll_node("stolen", "router").replace(self._identity_paths["stolen"])
        assert "reloaded" in self.stolen.reload_config()

    def restart_nodes(self):
        for daemon in self._honest_nodes:
            daemon.kill()
        for daemon in reversed(self._honest_nodes):
            daemon.restart()
        wait_until(lambda: all(daemon.is_ready() for daemon in self._honest_nodes), "the restart")


STEPS = [Fleet.rotate_key, Fleet.reload_router, Fleet.restart_nodes]


@pytest.mark.parametrize("steps", itertools.permutations([Fleet.revoke_router, *STEPS]),
                         ids=lambda steps: "-".join(step.__name__ for step in steps))
def test_revoked_router_is_cut_off(network, steps):
    fleet = Fleet(network)
    for step in steps:
        step(fleet)
    wait_until(lambda: "revoked_identity" in list_error_reasons(fleet.stolen), "the router to be refused")
    content = network.publish_content(1000)
    network.fetch_content(content, [fleet.core])
    network.start_fetch(content, [fleet.stolen], "--timeout", 1).wait_for_exit(3)
    for daemon in [*network.origins, fleet.core]:
        assert "stolen" in daemon.get_status()["revoked_nodes"]


def test_router_without_a_revocation_serves_after_the_other_steps(network):
    fleet = Fleet(network)
    for step in STEPS:
        step(fleet)
    network.fetch_content(network.publish_content(1000), [fleet.stolen])
