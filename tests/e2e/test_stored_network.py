"""The stores and router files of release 0.5.0 open whole."""
import shutil

import pytest

from harness import SOURCE_DIRECTORY, Content, run_rankcast, wait_until
from harness.network import repeat_option

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests" / "fixtures"


@pytest.fixture
def directory(network):
    fixture_path = network.make_path("fixture")
    shutil.unpack_archive(FIXTURE_DIRECTORY / "network-v2-0.5.0" / "network.tar.xz", fixture_path)
    for path in (FIXTURE_DIRECTORY / "keys-v1").iterdir():
        shutil.copyfile(path, network.keys.public_key.with_name(path.name))
    return fixture_path


def fetch_version(network, name, node, expected_code=0):
    fetch = network.start_fetch(Content(name, None), [node])
    fetch.wait_for_exit(expected_code)
    return (fetch.output_path / "version").read_text() if expected_code == 0 else None


def test_stores_keep_their_epoch_switch_and_release_key(network, directory):
    origins = [network.start_origin("--origin-count", 2, store_directory=directory / label)
               for label in ("origin0", "origin1")]
    arguments = [*repeat_option("--origin", origins), "--key", network.keys.private_key, "--network-key",
                 network.keys.public_key.with_name("network.key")]
    run_rankcast("recover-history", *arguments)  # The stores are copies.
    assert fetch_version(network, "/game/stable", origins[0]) == "2"
    fetch_version(network, "/game/1", origins[0], expected_code=4)
    fetch_version(network, "/game/3", origins[0], expected_code=5)
    run_rankcast("release", "/game/3", *arguments)
    wait_until(lambda: fetch_version(network, "/game/stable", origins[0]) == "3", "the scheduled switch")


def test_router_keeps_its_records_cache_and_revocations(network, directory):
    router = network.start_router("--disk-cache", directory / "router", "--disk-cache-size", "8MiB")
    assert fetch_version(network, "/game/stable", router) == "2"
    assert router.get_status()["revoked_nodes"] == ["stolen"]
