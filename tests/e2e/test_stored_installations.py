"""Installations that earlier releases have written."""
import json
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


class StoredComponents(StoredNetwork):
    """One output of the fixture of release 0.5.0."""

    def __init__(self, network, state):
        super().__init__(network, "installation-v2-0.5.0/installations.tar.xz")
        self.output_path = self.directory / state / "game"

    def fetch_name(self, name, *arguments):
        fetch = self.network.start_fetch(Content(name, None), [self.router], *arguments,
                                         output_path=self.output_path)
        fetch.wait_for_exit()
        return json.loads(fetch.read_stdout())

    def assert_versions(self, **numbers):
        """Compares the files, `installed` and `verify` with the version number of each component."""
        expected_path = write_version(self.network.make_path("tree"), numbers["tree"])
        for component in numbers.keys() - {"tree"}:
            (expected_path / component).mkdir()
            (expected_path / component / str(numbers[component])).write_text(component)
        if "hd" in numbers:
            (expected_path / "maps/2").write_text(f"hd {numbers['hd']}")
        run_command(*DIFF_COMMAND, "-x", ".rankcast-overridden", expected_path, self.output_path)
        assert not Path(f"{self.output_path}.rankcast/displaced").exists()
        names = {f"/{component}/{number}" for component, number in numbers.items()}
        report = json.loads(run_rankcast("installed", self.output_path, "--json").stdout)
        assert {row["version"] for row in report["components"]} == names
        for name in names:
            verify_output(self.network, Content(name, None), self.router, self.output_path, 0)


STORED_VERSIONS = {"tree": 3, "hd": 1, "moon": 1, "voice": 1}
SEVERAL_VERSIONS = {"tree": 4, "hd": 2, "moon": 2}


@pytest.mark.parametrize("state, expected", [
    ("staged", STORED_VERSIONS | {"tree": 4}), ("withdrawn", STORED_VERSIONS | {"tree": 4}),
    ("unstated-staged", STORED_VERSIONS | {"tree": 4, "voice": 2}), ("first-staged", SEVERAL_VERSIONS),
    *((state, STORED_VERSIONS | SEVERAL_VERSIONS)
      for state in ("several-staged", "rolled-back", "restoring", "committing"))])
def test_commit_installs_every_stored_staged_component(network, state, expected):
    stored = StoredComponents(network, state)
    run_rankcast("commit", stored.output_path)
    stored.assert_versions(**expected)
    run_rankcast("commit", stored.output_path, expected_code=4)


@pytest.mark.parametrize("state", ["committing", "fetch-committing"])
def test_recovery_completes_a_stored_commit_beside_other_components(network, state):
    stored = StoredComponents(network, state)
    run_rankcast("recover", stored.output_path)
    stored.assert_versions(**STORED_VERSIONS | {"tree": 4})


@pytest.mark.parametrize("state", ["whole", "staged", "several-staged", "rolled-back", "restoring",
                                   "committing", "fetch-committing", "downloading", "preloaded"])
def test_stored_components_are_updated_and_uninstalled(network, state):
    stored = StoredComponents(network, state)
    assert (stored.fetch_name("/tree/stable")["slices_received"] == 0) or state != "preloaded"
    stored.assert_versions(**STORED_VERSIONS | {"tree": 4})
    assert (stored.fetch_name("/moon/2")["slices_received"] == 0) or state != "preloaded"
    stored.fetch_name("/voice/stable")
    run_rankcast("uninstall", stored.output_path, "starfall/hd")
    run_rankcast("commit", stored.output_path, expected_code=4)
    stored.assert_versions(tree=4, moon=2, voice=2)


@pytest.mark.parametrize("state", ["file-whole", "file-staged", "file-preloaded"])
def test_stored_single_file_is_updated(network, state):
    stored = StoredComponents(network, state)
    if state == "file-staged":
        run_rankcast("commit", stored.output_path)
    else:
        assert (stored.fetch_name("/file/next")["slices_received"] == 0) == (state == "file-preloaded")
    run_command("cmp", write_version(network.make_path("file"), 4), stored.output_path)


def test_damaged_staged_file_of_any_component_keeps_all_from_being_installed(network):
    stored = StoredComponents(network, "several-staged")
    staged_paths = sorted(Path(f"{stored.output_path}.rankcast/staging").iterdir())
    assert len(staged_paths) >= 3
    for path in staged_paths:
        data = path.read_bytes()
        path.write_bytes(bytes(len(data)))
        assert "has changed" in run_rankcast("commit", stored.output_path, expected_code=6).stderr
        assert json.loads(run_rankcast("recover", stored.output_path, "--json").stdout)["action"] == "none"
        stored.assert_versions(**STORED_VERSIONS)
        path.write_bytes(data)
    run_rankcast("commit", stored.output_path)
    stored.assert_versions(**STORED_VERSIONS | SEVERAL_VERSIONS)
