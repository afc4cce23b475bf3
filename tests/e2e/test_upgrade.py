"""The stores, identities, router files and channel records of an earlier release open whole."""
import json
import random
import shutil

import pytest

from harness import SOURCE_DIRECTORY, Content, run_rankcast, wait_until
from harness.network import repeat_option

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures"


class UpgradedNetwork:
    """A copy of tests/fixtures/network-v2."""

    def __init__(self, network):
        self.network = network
        self.directory = shutil.copytree(FIXTURE_DIRECTORY / "network-v2", network.make_path("fixture"))
        for path in (FIXTURE_DIRECTORY / "keys-v1").iterdir():
            shutil.copyfile(path, network.keys.public_key.with_name(path.name))

    def get_identity(self, node_name):
        return self.directory / "identities" / f"{node_name}.pem"

    def start_origin(self, node_name):
        return self.network.start_origin("--origin-count", 2, store_directory=self.directory / node_name,
                                         identity=self.get_identity(node_name))

    def change_name(self, *arguments):
        run_rankcast(*arguments, *repeat_option("--origin", self.network.origins), "--key",
                     self.network.keys.private_key, "--identity", self.get_identity("studio"))

    def run_fetch(self, name, node, *arguments, expected_code=0):
        fetch = self.network.start_fetch(Content(name, None), [node], *arguments)
        fetch.wait_for_exit(expected_code)
        return fetch

    def assert_serves_build(self, name, node, build_number):
        fetch = self.run_fetch(name, node)
        assert {path.name: path.read_bytes() for path in fetch.output_path.iterdir()} == {
            "version": str(build_number).encode(), "world.pak": random.Random(1).randbytes(600_000)}
        return json.loads(fetch.read_stdout())


@pytest.fixture
def upgraded(network):
    return UpgradedNetwork(network)


def test_stores_keep_trees_aliases_channels_release_keys_and_revocations(upgraded):
    first = upgraded.start_origin("origin0")
    assert upgraded.assert_serves_build("/game/stable", first, 2)["channel_version"] == 2
    assert first.get_status()["revoked_nodes"] == ["stolen"]
    second = upgraded.start_origin("origin1")
    upgraded.change_name("recover-history")  # The stores are copies.
    upgraded.run_fetch("/game/1", second, expected_code=4)
    assert "2199-01-01" in upgraded.run_fetch("/game/next", second, expected_code=5).read_stderr()
    upgraded.change_name("release", "/game/3")
    upgraded.assert_serves_build("/game/next", second, 3)
    upgraded.change_name("channel", "set", "/game/stable", "/game/3")
    assert upgraded.assert_serves_build("/game/stable", second, 3)["channel_version"] > 2


def test_router_keeps_its_records_cache_and_revocations(upgraded):
    network = upgraded.network
    router = network.start_router("--disk-cache", upgraded.directory / "router", "--disk-cache-size", "8MiB",
                                  identity=upgraded.get_identity("edge"))
    upgraded.assert_serves_build("/game/stable", router, 2)
    stolen = network.start_router(peers=[router], identity=upgraded.get_identity("stolen"))
    wait_until(lambda: "revoked" in stolen.read_stderr(), "the revoked router to be refused")


def test_console_keeps_its_channel_version(upgraded):
    network = upgraded.network
    origins = network.start_origins(2)
    upgraded.change_name("channel", "set", "/game/stable", network.publish_content(1000).name)
    fetch = upgraded.run_fetch("/game/stable", origins[0], "--timeout", 1, "--state-directory",
                               upgraded.directory / "console-state", expected_code=3)
    assert "has seen version 2" in fetch.read_stderr()
