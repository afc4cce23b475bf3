"""Networks in which some roles run the last release, whose program scripts/test-compatibility builds."""
import os
import shutil

import pytest

from harness import RANKCAST, Content, run_command
from harness.studio import Studio

RELEASED_PROGRAM = os.environ.get("RANKCAST_RELEASED_PROGRAM")
CHANNEL = "/game/stable"

pytestmark = pytest.mark.skipif(not RELEASED_PROGRAM, reason="needs RANKCAST_RELEASED_PROGRAM")


def start_studio(network, released_roles):
    network.programs.update(dict.fromkeys(released_roles.split(), RELEASED_PROGRAM))
    return Studio(network)


@pytest.mark.parametrize("released_roles", [
    "console", "console router", "console router publisher", "publisher", "origin router publisher"])
def test_versions_install_update_and_roll_back(network, released_roles):
    studio = start_studio(network, released_roles)
    first, second, third = studio.publish_edited_versions(3)
    studio.install_version(first)
    assert studio.install_version(second) < 1_000_000
    assert studio.install_version(third) < 1_000_000
    studio.install_version(first)
    for version in (first, second):
        network.run_unpublish(version)
    studio.install_version(third)
    run_command(network.programs["console"], "verify", studio.output_path, third.name, "--via",
                studio.router.address, "--trust", network.keys.public_key)


@pytest.mark.parametrize("released_roles", ["console", "console router"])
def test_released_console_preloads_a_fixed_build_and_follows_a_scheduled_switch(network, released_roles):
    studio = start_studio(network, released_roles)
    first, cancelled, fixed = studio.publish_edited_versions(3, "--embargo")
    network.run_unpublish(cancelled)
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.change_name("channel", "set", CHANNEL, fixed.name, "--at-release")
    studio.run_fetch(CHANNEL)
    studio.run_fetch(fixed.name, "--preload")
    studio.assert_installed(first)
    studio.change_name("release", fixed.name)
    run_command(RELEASED_PROGRAM, "channel", "wait", CHANNEL, "--after", 2, "--via", studio.router.address,
                "--trust", network.keys.public_key)
    assert studio.run_fetch(CHANNEL)["slices_received"] == 0
    studio.assert_installed(fixed)
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.run_fetch(CHANNEL)
    studio.assert_installed(first)


def test_released_console_updates_a_single_file(network):
    studio = start_studio(network, "console")
    data = os.urandom(3_000_000)
    for number in range(3):
        version = Content(f"/game/{number}", network.make_path("file"))
        version.path.write_bytes(bytes(number) + data)
        arguments = ["--base", f"/game/{number - 1}"] if number else []
        network.start_publish(version, "--embargo", *arguments).wait_for_exit()
        studio.change_name("release", version.name)
        assert (studio.install_version(version) < 1_000_000) == (number > 0)


@pytest.mark.parametrize("programs", [(RELEASED_PROGRAM, RANKCAST), (RANKCAST, RELEASED_PROGRAM)],
                         ids=["released first", "current first"])
def test_both_releases_alternately_update_one_output(network, programs):
    """Each version drops a file of the previous one."""
    studio = Studio(network)
    source_path = network.make_path("tree")
    for number in range(4):
        shutil.rmtree(source_path, ignore_errors=True)
        (source_path / "maps").mkdir(parents=True)
        (source_path / "game").write_text(f"version {number}")
        (source_path / f"maps/{number}").write_bytes(os.urandom(1000))
        version = Content(f"/game/{number}", source_path)
        network.start_publish(version, *(["--base", f"/game/{number - 1}"] if number else [])).wait_for_exit()
        network.programs["console"] = programs[number % 2]
        studio.install_version(version)
