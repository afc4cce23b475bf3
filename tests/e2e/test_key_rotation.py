"""The replacement of a publisher key, by the steps of docs/deployment.md."""
import json
import shutil
import time

import pytest

from harness import DIFF_COMMAND, Content, run_command, run_rankcast, wait_until
from harness.network import Keys
from harness.studio import Studio
from test_reused_data import damage_base
from test_rollbacks import MAX_DELTA_BYTES, derive_version, publish_history

CHANNEL = "/game/stable"


def list_public_keys(studio):
    listing = json.loads(run_rankcast("list", "--via", studio.router.address, "--json").stdout)
    return ({row["publisher_key"] for row in listing["publications"]}
            | {row["channel_publisher_key"] for row in listing["channels"]})


def restart_with_key(studio, old_keys):
    """Restarts the origins with only the network's present key, and starts an empty router."""
    for origin in studio.network.origins:
        origin.kill()
        origin.arguments = [str(studio.network.keys.public_key) if word == str(old_keys.public_key) else word
                            for word in map(str, origin.arguments)]
        origin.restart()
    studio.router = studio.network.start_router()


@pytest.mark.parametrize("kind", ["directory", "plain"])
def test_every_version_survives_the_removal_of_the_old_key(network, kind):
    old_keys, new_keys = network.keys, Keys(network.make_path("keys"))
    new_keys.network_key = old_keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    first, second = publish_history(studio, kind, 2)
    embargoed = Content("/game/2", network.make_path("version"))
    (shutil.copytree if kind == "directory" else shutil.copy)(second.path, embargoed.path)
    with (embargoed.path / "added" if kind == "directory" else embargoed.path).open("ab") as file:
        file.write(b"added")
    network.start_publish(embargoed, "--base", second.name, "--embargo").wait_for_exit()
    withdrawn = derive_version(studio, second, "/game/3")
    studio.install_version(withdrawn)
    network.run_unpublish(withdrawn)
    studio.change_name("channel", "set", CHANNEL, second.name)
    studio.change_name("channel", "set", CHANNEL, embargoed.name, "--at-release")
    [old_key] = list_public_keys(studio)

    network.keys = new_keys
    studio.router = network.start_router("--trust", old_keys.public_key)
    for version in (second, first):
        network.start_publish(version, "--trust", old_keys.public_key).wait_for_exit()
    studio.change_name("release", embargoed.name, "--at", "2200-01-01T00:00:00Z")
    assert old_key in list_public_keys(studio)
    studio.change_name("channel", "set", CHANNEL, second.name)
    studio.change_name("channel", "set", CHANNEL, embargoed.name, "--at-release")
    assert old_key not in list_public_keys(studio)
    restart_with_key(studio, old_keys)

    assert studio.run_fetch(CHANNEL, "--estimate")["name"] == second.name
    for name in (first.name, CHANNEL, embargoed.name):
        run_rankcast("prefetch", name, "--router", studio.router.address, "--network-key",
                     new_keys.network_key)
    for version in (first, second):
        fetch = network.start_fetch(version, [studio.router])
        fetch.wait_for_exit()
        run_command(*DIFF_COMMAND, version.path, fetch.output_path)
    for version in (second, first, second):
        assert studio.install_version(version) < MAX_DELTA_BYTES
    studio.change_name("release", embargoed.name)
    wait_until(lambda: studio.run_fetch(CHANNEL, "--wait")["name"] == embargoed.name, "the switch")
    studio.assert_installed(embargoed)
    assert studio.install_version(second) < MAX_DELTA_BYTES

    for version in (first, second):
        network.run_unpublish(version, "--force")
    damage_base(network.origins[:1])
    network.start_publish(embargoed).wait_for_exit()
    studio.router = network.start_router(peers=network.origins[:1])
    run_rankcast("prefetch", embargoed.name, "--router", studio.router.address, "--network-key",
                 new_keys.network_key)
    studio.output_path = network.make_path("console") / "game"
    studio.install_version(embargoed)
    network.run_unpublish(embargoed, "--force")
    for origin in network.origins:
        wait_until(lambda: not list((origin.store_directory / "content").iterdir()), "an empty store")


def test_version_with_a_base_under_embargo_changes_its_key_without_a_schedule(network):
    old_keys, new_keys = network.keys, Keys(network.make_path("keys"))
    new_keys.network_key = old_keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    _, base, patch = studio.publish_edited_versions(3, "--embargo")
    network.keys = new_keys
    restart_with_key(studio, old_keys)
    next_year = f"{time.gmtime().tm_year + 1}-01-01T00:00:00Z"
    for arguments in ([], ["--at", next_year]):
        result = studio.change_name("release", patch.name, *arguments, expected_code=2)
        assert f"release {base.name} first" in result.stderr
    assert json.loads(studio.change_name("embargoes", "--json").stdout)["publications"] == []

    for version in (patch, patch, base):
        result = studio.change_name("release", version.name, "--at", "2200-01-01T00:00:00Z", "--json")
        assert (json.loads(result.stdout)["release_at"] is None) == (version is patch)
    rows = json.loads(studio.change_name("embargoes", "--json").stdout)["publications"]
    assert {row["name"]: row["release_at"] is None for row in rows} == {base.name: False, patch.name: True}
    repeat = network.start_publish(base, "--embargo", "--trust", old_keys.public_key)
    repeat.wait_for_exit(7)
    assert "already has this key" in repeat.read_stderr()
    studio.run_fetch(patch.name, "--preload")
    studio.run_fetch(patch.name, expected_code=5)
    for version in (base, patch):
        studio.change_name("release", version.name)
    studio.install_version(patch)
    assert studio.install_version(base) < MAX_DELTA_BYTES


def test_version_that_has_changed_its_key_under_embargo_is_the_base_of_a_fix(network):
    old_keys, new_keys = network.keys, Keys(network.make_path("keys"))
    new_keys.network_key = old_keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    first, base = studio.publish_edited_versions(2, "--embargo")
    network.keys = new_keys
    fix = Content("/game/2", shutil.copytree(base.path, network.make_path("version")))
    (fix.path / "added").write_bytes(b"added")
    arguments = ("--base", base.name, "--embargo", "--trust", old_keys.public_key)
    network.start_publish(fix, *arguments).wait_for_exit(5)
    network.start_publish(first, "--trust", old_keys.public_key).wait_for_exit()
    studio.change_name("release", base.name, "--at", "2200-01-01T00:00:00Z")
    restart_with_key(studio, old_keys)

    network.start_publish(fix, "--base", base.name).wait_for_exit(2)
    publish = network.start_publish(fix, *arguments)
    publish.wait_for_exit()
    assert f"cannot read {base.name}" in publish.read_stderr()
    assert f"release {base.name} first" in studio.change_name("release", fix.name, expected_code=2).stderr
    studio.change_name("release", base.name)
    network.start_publish(fix, *arguments).wait_for_exit()
    studio.change_name("release", fix.name)
    studio.install_version(first)
    for version in (fix, base, fix, first):
        assert studio.install_version(version) < MAX_DELTA_BYTES


def test_version_is_signed_again_before_its_base_after_the_removal_of_their_key(network):
    old_keys, new_keys = network.keys, Keys(network.make_path("keys"))
    new_keys.network_key = old_keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    first, second = studio.publish_two_trees("--embargo")
    studio.change_name("release", second.name)
    network.keys = new_keys
    restart_with_key(studio, old_keys)
    arguments = ("--base", first.name, "--embargo", "--trust", old_keys.public_key)
    network.start_publish(Content(second.name, first.path), *arguments).wait_for_exit(5)
    studio.run_fetch(second.name, expected_code=5)
    network.start_publish(second, *arguments).wait_for_exit()
    studio.router = network.start_router()
    studio.install_version(second)
    for version in (first, second):
        network.run_unpublish(version)
    for origin in network.origins:
        wait_until(lambda: not list((origin.store_directory / "content").iterdir()), "an empty store")


def test_release_connects_a_fix_to_a_first_version_that_has_changed_its_key_under_embargo(network):
    old_keys, new_keys = network.keys, Keys(network.make_path("keys"))
    new_keys.network_key = old_keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    base, fix = (Content(f"/game/{number}", network.make_path("tree")) for number in (1, 2))
    for version, file_name in ((base, "dropped"), (fix, "added")):
        version.path.mkdir()
        (version.path / file_name).write_text(file_name)
    network.start_publish(base, "--embargo").wait_for_exit()
    network.keys = new_keys
    studio.change_name("release", base.name, "--at", "2200-01-01T00:00:00Z")
    restart_with_key(studio, old_keys)
    network.start_publish(fix, "--base", base.name, "--embargo").wait_for_exit()
    studio.change_name("release", base.name)
    studio.install_version(base)

    release = run_rankcast("release", fix.name, "--at", "2200-01-01T00:00:00Z", "--origin",
                           network.origins[0].address, "--key", new_keys.private_key, "--network-key",
                           new_keys.network_key)
    assert "can keep old files" in release.stderr
    assert "warning" not in studio.change_name("release", fix.name, "--at", "2200-01-01T00:00:00Z").stderr
    studio.run_fetch(fix.name, "--preload")
    studio.change_name("release", fix.name)
    for version in (fix, base, fix):
        studio.install_version(version)
    for version in (fix, base):
        network.run_unpublish(version)
    for origin in network.origins:
        wait_until(lambda: not list((origin.store_directory / "content").iterdir()), "an empty store")
