"""Installations that releases 3e2d03f and 968c958 have written."""
import os
import tarfile
from pathlib import Path

import pytest

from harness import Content, run_command, run_rankcast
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
    publish_version(network, versions[0])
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
    run_command("diff", "-r", write_version(stored.network.make_path(kind), 4), output_path)


@pytest.mark.parametrize("kind", ["tree", "file"])
def test_stored_installation_is_updated_and_uses_its_preload(stored, kind):
    assert stored.install_version(kind, 4, f"{kind}-preloaded") == 0
    stored.install_version(kind, 4, f"{kind}-whole")
    assert not list(stored.directory.glob("*.rankcast/displaced"))
