"""Installations that releases 3e2d03f and 968c958 have written."""
import os
import tarfile
from pathlib import Path

import pytest

from harness import DIFF_COMMAND, Content, run_command, run_rankcast
from test_stored_releases import StoredNetwork, write_version
from test_trees import describe_tree, fetch_tree, publish_version, verify_output

FIXTURE_PATH = Path(__file__).parents[1] / "fixtures/installation-v1/installations.tar.gz"


@pytest.mark.parametrize("version_index", [0, 1])
@pytest.mark.parametrize("state", ["whole-1", "whole-2", "staged", "committing", "first-installation"])
def test_fetch_of_either_version_completes_a_stored_installation(network, tmp_path, state, version_index):
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(tmp_path / "fixture")
    network.start_origins()
    router = network.start_router()
    versions = [Content(f"/game/{number}", tmp_path / f"fixture/source-{number}") for number in (1, 2)]
    for version in versions:
        publish_version(network, Content(f"/earlier{version.name}", version.path), component=None)
    publish_version(network, versions[0], *(f"--adopt=/earlier{version.name}" for version in versions))
    publish_version(network, versions[1], "--base", versions[0].name)
    version = versions[version_index]
    output_path = tmp_path / "fixture" / state / "game"
    saves = {path: entry for path, entry in describe_tree(output_path).items() if path.suffix == ".sav"}
    assert len(saves) == (state != "first-installation")

    is_installed = (state, version_index) in [("whole-1", 0), ("staged", 0), ("whole-2", 1)]
    if output_path.exists():
        verify_output(network, version, router, output_path, 0 if is_installed else 7)
    fetch_tree(network, version, router, output_path, saves)
    verify_output(network, version, router, output_path, 0)
    assert not {"staging", "root"} & set(os.listdir(f"{output_path}.rankcast"))


@pytest.fixture
def stored(network):
    return StoredNetwork(network, "installation-v2/installations.tar.xz")


@pytest.mark.parametrize("kind, state, command", [("tree", "staged", "commit"), ("file", "staged", "commit"),
                                                  ("tree", "committing", "recover")])
def test_stored_update_completes_offline(stored, kind, state, command):
    output_path = stored.directory / f"{kind}-{state}"
    run_rankcast(command, output_path)
    run_command(*DIFF_COMMAND, write_version(stored.network.make_path(kind), 4), output_path)


@pytest.mark.parametrize("kind", ["tree", "file"])
def test_stored_installation_is_updated_and_uses_its_preload(stored, kind):
    kept_name = "1" if kind == "tree" else None
    assert stored.install_version(kind, 4, f"{kind}-preloaded", kept_name=kept_name) == 0
    adoptions = ["--adopt=/tree/1", "--adopt=/tree/4"] if kind == "tree" else []
    publish_version(stored.network, Content(f"/{kind}/5", write_version(stored.network.make_path(kind), 5)),
                    f"--base=/{kind}/4", *adoptions)
    for state in ("whole", "preloaded"):
        stored.install_version(kind, 5, f"{kind}-{state}")
    assert not (stored.directory / f"{kind}-whole.rankcast/displaced").exists()


@pytest.fixture
def stored_beside_expansion(network):
    return StoredNetwork(network, "installation-v2-0.4.0/installations.tar.xz")


def assert_version_beside_expansion(network, output_path, number):
    run_command(*DIFF_COMMAND, "-x", "moon", write_version(network.make_path("tree"), number), output_path)
    assert (output_path / "moon/map").read_text() == "moon"
    assert not Path(f"{output_path}.rankcast/displaced").exists()


@pytest.mark.parametrize("state, command", [("whole", None), ("preloaded", None), ("staged", "commit"),
                                            ("committing", "recover")])
def test_installation_of_earlier_release_follows_its_channel(stored_beside_expansion, state, command):
    network = stored_beside_expansion.network
    output_path = stored_beside_expansion.directory / state / "game"
    if command:
        run_rankcast(command, output_path)
        assert_version_beside_expansion(network, output_path, 4)
    for number in (4, 2):
        if number == 2:
            network.change_name("channel", "set", "/tree/stable", "/tree/2")
        network.start_fetch(Content("/tree/stable", None), [stored_beside_expansion.router],
                            output_path=output_path).wait_for_exit()
        assert_version_beside_expansion(network, output_path, number)


def test_version_that_adopts_replaces_an_installation_of_earlier_release(stored_beside_expansion):
    network = stored_beside_expansion.network
    output_path = stored_beside_expansion.directory / "whole/game"
    version = Content("/other-name", write_version(network.make_path("tree"), 5))
    publish_version(network, version, "--base", "/tree/4", "--adopt", "/tree/3", "--adopt", "/tree/4")
    for name, number in ((version.name, 5), ("/tree/3", 3), (version.name, 5)):
        network.start_fetch(Content(name, None), [stored_beside_expansion.router],
                            output_path=output_path).wait_for_exit()
        assert_version_beside_expansion(network, output_path, number)
