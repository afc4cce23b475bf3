"""Several components in one directory. tests/update/component_model_test.cpp has the random sequences."""
import json
import os
import shutil

import pytest

from harness import Content, run_rankcast


class Console:
    """Publishes directories whose files have short texts, and installs them in one output."""

    def __init__(self, network):
        self.network = network
        network.start_origins()
        self.router = network.start_router()
        self.output_path = network.make_path("console") / "game"

    def publish_files(self, name, files, *arguments, component=None, expected_code=0):
        root = self.network.make_path("tree")
        for path, text in files.items():
            (root / path).parent.mkdir(parents=True, exist_ok=True)
            (root / path).write_text(text)
        publish = self.network.start_publish(Content(name, root), *arguments, component=component)
        publish.wait_for_exit(expected_code)
        return publish

    def fetch_name(self, name, *arguments, expected_code=0):
        fetch = self.network.start_fetch(Content(name, None), [self.router], *arguments,
                                         output_path=self.output_path)
        fetch.wait_for_exit(expected_code)
        return fetch

    def run_command(self, command, *arguments, **options):
        return json.loads(run_rankcast(command, self.output_path, *arguments, "--json", **options).stdout)

    def read_files(self):
        assert not self.output_path.with_name("game.rankcast").joinpath("displaced").exists()
        paths = [path.relative_to(self.output_path) for path in self.output_path.rglob("*") if path.is_file()]
        return {str(path): (self.output_path / path).read_text()
                for path in paths if not path.parts[0].startswith(".rankcast")}


@pytest.fixture
def console(network):
    return Console(network)


def test_directory_with_a_base_must_state_its_component(console):
    console.publish_files("/game/1", {"old": "1"})
    message = console.publish_files("/game/2", {"new": "2"}, "--base=/game/1", expected_code=2).read_stderr()
    assert "--adopt /game/1" in message and "another --component" in message
    publish = console.publish_files("/moon/1", {"moon": "1"}, "--base=/game/1", component="moon")
    assert "--adopt /game/1" in publish.read_stderr()
    for arguments, cause in ((["--adopt=/moon/1"], "is a version of starfall/moon"),
                             (["--priority=2000000"], "--priority is 2000000")):
        publish = console.publish_files("/game/2", {"a": "2"}, *arguments, component="game", expected_code=2)
        assert cause in publish.read_stderr()
    assert "lower-case" in console.publish_files("/game/2", {"new": "2"}, component="Game",
                                                 expected_code=2).read_stderr()
    console.publish_files("/moon/1", {"moon": "1"}, "--base=/game/1")  # A repeat keeps the statement.
    console.publish_files("/moon/1", {"moon": "1"}, component="mars", expected_code=7)


def test_versions_without_a_statement_stay_with_a_warning_until_one_adopts_them(console):
    for number in (1, 2):
        console.publish_files(f"/game/{number}", {f"map{number}": "map"})
        fetch = console.fetch_name(f"/game/{number}")
    assert "the other files of /game/1 stay" in fetch.read_stderr()
    assert console.read_files() == {"map1": "map", "map2": "map"}
    console.publish_files("/game/3", {"map3": "map"}, "--adopt=/game/1", "--adopt=/game/2", component="game")
    console.publish_files("/game/4", {"map4": "map"}, "--base=/game/3", component="game")
    for number in (4, 1, 4):
        assert "warning" not in console.fetch_name(f"/game/{number}").read_stderr()
        assert console.read_files() == {f"map{number}": "map"}


def test_uninstall_restores_the_current_version_of_an_overridden_file(console):
    console.publish_files("/game/1", {"game": "1", "data/textures": "low 1"}, component="game")
    console.publish_files("/game/2", {"game": "2", "data/textures": "low 2"}, "--base=/game/1",
                          component="game")
    console.publish_files("/detail/1", {"data/textures": "high", "detail/ini": "on"}, "--priority=1",
                          component="detail")
    for name in ("/game/1", "/detail/1", "/game/2"):
        console.fetch_name(name)
    assert console.read_files() == {"game": "2", "data/textures": "high", "detail/ini": "on"}
    assert console.run_command("verify", "/game/2", "--via", console.router.address, "--trust",
                               console.network.keys.public_key)["matches"]

    console.output_path = shutil.copytree(console.output_path, console.network.make_path("copy") / "game")
    assert [(row["name"], row["version"], row["priority"], row["overridden_count"])
            for row in console.run_command("installed")["components"]] == [
                ("starfall/game", "/game/2", 0, 1), ("starfall/detail", "/detail/1", 1, 0)]
    shutil.rmtree(console.output_path / ".rankcast-overridden")
    assert "fetch /game/2 first" in run_rankcast("uninstall", console.output_path, "starfall/detail",
                                                 expected_code=7).stderr
    console.fetch_name("/game/2")
    console.run_command("uninstall", "starfall/detail")
    assert console.read_files() == {"game": "2", "data/textures": "low 2"}
    run_rankcast("uninstall", console.output_path, "starfall/detail", expected_code=4)

    (console.output_path / "save").write_text("level 7")
    console.run_command("uninstall", "starfall/game")
    assert os.listdir(console.output_path) == ["save"]
    assert console.run_command("installed")["components"] == []


def test_commit_installs_each_staged_component_that_is_not_withdrawn(console):
    for component in ("game", "hd", "moon"):
        console.publish_files(f"/{component}/1", {component: "1", "shared": component[:2]},
                              component=component)
        console.fetch_name(f"/{component}/1", "--stage")
    console.network.change_name("unpublish", "/hd/1")
    console.fetch_name("/hd/1", expected_code=4)
    console.run_command("commit")
    assert console.read_files() == {"game": "1", "moon": "1", "shared": "mo"}
    run_rankcast("commit", console.output_path, expected_code=4)


def test_preload_of_a_game_survives_the_installation_of_its_expansion(console):
    data = os.urandom(500_000).hex()
    console.publish_files("/game/1", {"data": data}, component="game")
    console.publish_files("/moon/1", {"data": data, "moon": "1"}, "--base=/game/1", component="moon")
    console.publish_files("/moon/2", {"data": data, "moon": "2"}, "--base=/moon/1", component="moon")
    for name in ("/game/1", "/moon/1", "/moon/2"):
        console.fetch_name(name, "--preload")
    preload_path = console.output_path.with_name("game.rankcast") / "preload"
    for name, preload_count in (("/moon/2", 2), ("/game/1", 1)):
        assert len(list(preload_path.rglob("*.version"))) == preload_count
        assert json.loads(console.fetch_name(name).read_stdout())["slices_received"] < 10
    assert not preload_path.exists()


def test_only_the_installed_channel_rolls_back_with_a_preload(console):
    console.publish_files("/game/2.0", {"game": "2.0"}, component="game")
    console.publish_files("/game/2.1", {"game": "2.1"}, "--base=/game/2.0", component="game")
    console.publish_files("/game/2.0.1", {"game": "2.0.1"}, "--base=/game/2.0", component="game")
    for channel, target, expected in (("stable", "2.0.1", "2.0.1"), ("next", "2.0", "2.0.1"),
                                      ("stable", "2.0", "2.0"), ("stable", "2.0.1", "2.0.1"),
                                      ("next", "2.1", "2.1")):
        console.network.change_name("channel", "set", f"/game/{channel}", f"/game/{target}")
        report = json.loads(console.fetch_name(f"/game/{channel}", "--preload", "--wait").read_stdout())
        assert console.read_files() == {"game": expected}
        assert report.get("later_version") == (None if target == expected else f"/game/{expected}")


def test_empty_labels_are_refused(network):
    result = run_rankcast("publish", network.directory, "/game/1", "--product", "", "--component", "",
                          "--origin", "127.0.0.1:1", "--key", network.keys.private_key, expected_code=2)
    assert "the label is empty" in result.stderr


def test_dry_run_predicts_the_update_and_exclusions_apply(console):
    kept_files = {"game": os.urandom(1_000_000).hex(), "tools/debug": "a file", "docs/tools/x": "x"}
    console.publish_files("/game/1", {**kept_files, "old/map": "map", "config": "1"}, component="game")
    console.publish_files("/moon/1", {"moon": "1"}, component="moon")
    kept_files["config"] = "2"
    files = {**kept_files, "bin/game.pdb": "", "tools/x": "", "logs/debug/aux": "", ".git/HEAD": ""}
    arguments = ["--base=/game/1", "--base=/moon/1", "--exclude=*.pdb", "--exclude=debug/", "--exclude=.git",
                 "--exclude=/tools/x"]
    preview = json.loads(console.publish_files("/game/2", files, *arguments, "--dry-run",
                                               component="game").read_stdout())
    console.fetch_name("/game/2", expected_code=4)
    assert preview["excluded"] == [".git", "bin/game.pdb", "logs/debug", "tools/x"]
    assert [(row["installed"], row["replaced"], row["deleted"], row["changed"])
            for row in preview["updates"]] == [("/game/1", True, ["old/map"], ["config"]),
                                               ("/moon/1", False, [], [])]
    assert preview["updates"][0]["download_bytes"] < 10_000 < 1_000_000 < preview["installation_bytes"]

    report = json.loads(console.publish_files("/game/2", files, *arguments, component="game").read_stdout())
    assert report["stored_bytes"] == preview["stored_bytes"]
    for name in ("/game/1", "/game/2"):
        console.fetch_name(name)
    assert console.read_files() == kept_files


def test_commit_installs_nothing_if_the_channel_of_one_staged_component_has_moved(console):
    for component in ("game", "moon"):
        for number in (1, 2):
            console.publish_files(f"/{component}/{number}", {component: str(number)}, component=component)
        console.network.change_name("channel", "set", f"/{component}/stable", f"/{component}/2")
        console.fetch_name(f"/{component}/stable", "--stage")
    console.network.change_name("channel", "set", "/game/stable", "/game/1")
    console.fetch_name("/game/stable", "--preload")
    assert "no longer points" in run_rankcast("commit", console.output_path, expected_code=4).stderr
    assert not console.output_path.exists()
    console.fetch_name("/game/stable", "--stage")
    console.run_command("commit")
    assert console.read_files() == {"game": "1", "moon": "2"}


def test_exclusion_that_would_match_less_than_it_seems_to_is_refused(console):
    for pattern, cause in (("**/*.pdb", "**"), ("*.pdb\r", "white space"), ("bin\\*.pdb", "backslash"),
                           ("bin//x", "no path"), ("../bin", "no path"), ("bin/./x", "no path"),
                           ("[[:alpha:]].pdb", "character class")):
        publish = console.publish_files("/game/1", {"bin/x/a.pdb": ""}, "--exclude", pattern, expected_code=2)
        assert cause in publish.read_stderr()


def test_exclusion_that_matches_nothing_has_a_warning(console):
    message = console.publish_files("/game/1", {"a.pdb": "", "game": "1"}, "--exclude=*.pdb,*.log",
                                    "--exclude=*.pdb", "--exclude=./a.*").read_stderr()
    assert message.count("matches no entry") == 1 and '"*.pdb,*.log" matches no entry' in message


@pytest.mark.parametrize("is_emptied", [False, True])
def test_overridden_file_is_installed_while_its_override_is_missing(console, is_emptied):
    for number in (1, 2):
        console.publish_files(f"/game/{number}", {"game": "1", "data/textures": f"low {number}"},
                              component="game")
    console.publish_files("/hd/1", {"data/textures": "high!"}, "--priority=1", component="hd")
    for name in ("/game/1", "/hd/1"):
        console.fetch_name(name)
    shutil.rmtree(console.output_path if is_emptied else console.output_path / "data")
    console.output_path.mkdir(exist_ok=True)
    report = console.run_command("verify", "/game/1", "--via", console.router.address, "--trust",
                                 console.network.keys.public_key, expected_code=7)
    assert {"path": "data/textures", "reason": "missing"} in report["damaged"]
    for name, expected in (("/game/1", "low 1"), ("/game/2", "low 2"), ("/hd/1", "high!"),
                           ("/game/1", "high!")):
        console.fetch_name(name)
        assert console.read_files() == {"game": "1", "data/textures": expected}
    console.run_command("uninstall", "starfall/hd")
    assert console.read_files() == {"game": "1", "data/textures": "low 1"}


@pytest.mark.parametrize("is_copied_over", [False, True])
def test_backup_that_is_restored_beside_later_records_updates_like_the_original(console, is_copied_over):
    console.publish_files("/game/1", {"game": "1", "old": "1", "moon.dll": "1", "mars.dll": "1"},
                          component="game")
    console.publish_files("/game/2", {"game": "2", "moon.dll": "1", "mars.dll": "1"},
                          component="game")
    console.publish_files("/game/3", {"game": "3"}, component="game")
    for component in ("moon", "mars"):
        console.publish_files(f"/{component}/1", {f"{component}.dll": "1"}, component=component)
    for name in ("/game/1", "/moon/1"):
        console.fetch_name(name)
    backup_path = shutil.copytree(console.output_path, console.network.make_path("backup"))
    console.run_command("uninstall", "starfall/moon")
    for name in ("/game/2", "/mars/1"):
        console.fetch_name(name)
    if not is_copied_over:
        shutil.rmtree(console.output_path)
    shutil.copytree(backup_path, console.output_path, dirs_exist_ok=True)
    assert "/game/1" in [row["version"] for row in console.run_command("installed")["components"]]
    console.fetch_name("/game/3")
    assert console.read_files() == {"game": "3", "moon.dll": "1", "mars.dll": "1"}


def test_uninstall_refuses_to_keep_a_file_that_has_displaced_that_of_another_version(console):
    console.publish_files("/game/1", {"textures": "low"}, component=None)
    console.publish_files("/hd/1", {"textures": "high", "hd": "1"}, component="hd")
    for name in ("/game/1", "/hd/1"):
        console.fetch_name(name)
    assert "fetch /game/1 first" in run_rankcast("uninstall", console.output_path, "starfall/hd",
                                                 expected_code=7).stderr
    console.fetch_name("/game/1")
    console.run_command("uninstall", "starfall/hd")
    assert (console.output_path / "textures").read_text() == "low"
    assert not (console.output_path / "hd").exists()
