"""Networks in which some roles run an earlier release, whose program scripts/test-compatibility builds."""
import os
import shutil

import pytest

from harness import RANKCAST, Content, run_command, wait_until
from harness.studio import Studio

CHANNEL = "/game/stable"
RELEASE_VARIABLES = {"0.2.0": "RANKCAST_3E2D03F", "0.3.0": "RANKCAST_968C958", "0.4.0": "RANKCAST_342685E3",
                     "0.5.0": "RANKCAST_FE78E7EC"}


@pytest.fixture(params=RELEASE_VARIABLES)
def released_program(request):
    variable = RELEASE_VARIABLES[request.param]
    return os.environ.get(variable) or pytest.skip(f"needs {variable}")


def start_studio(network, released_program, released_roles):
    network.programs.update(dict.fromkeys(released_roles.split(), released_program))
    return Studio(network)


@pytest.mark.parametrize("released_roles", [
    "console", "console router", "console router publisher", "publisher", "origin router publisher",
    "router"])
def test_versions_install_update_and_roll_back(network, released_program, released_roles):
    studio = start_studio(network, released_program, released_roles)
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
def test_released_console_preloads_a_fixed_build_and_follows_a_scheduled_switch(
        network, released_program, released_roles):
    studio = start_studio(network, released_program, released_roles)
    first, cancelled, fixed = studio.publish_edited_versions(3, "--embargo")
    network.run_unpublish(cancelled)
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.change_name("channel", "set", CHANNEL, fixed.name, "--at-release")
    studio.run_fetch(CHANNEL)
    studio.run_fetch(fixed.name, "--preload")
    studio.assert_installed(first)
    studio.change_name("release", fixed.name)
    run_command(released_program, "channel", "wait", CHANNEL, "--after", 2, "--via", studio.router.address,
                "--trust", network.keys.public_key)
    assert studio.run_fetch(CHANNEL)["slices_received"] == 0
    studio.assert_installed(fixed)
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.run_fetch(CHANNEL)
    studio.assert_installed(first)


def test_released_console_updates_a_single_file(network, released_program):
    studio = start_studio(network, released_program, "console")
    data = os.urandom(3_000_000)
    for number in range(3):
        version = Content(f"/game/{number}", network.make_path("file"))
        version.path.write_bytes(bytes(number) + data)
        arguments = ["--base", f"/game/{number - 1}"] if number else []
        network.start_publish(version, "--embargo", *arguments).wait_for_exit()
        studio.change_name("release", version.name)
        assert (studio.install_version(version) < 1_000_000) == (number > 0)


@pytest.mark.parametrize("released_parity", [0, 1], ids=["released first", "current first"])
def test_both_releases_alternately_update_one_output(network, released_program, released_parity):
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
        network.programs["console"] = released_program if number % 2 == released_parity else RANKCAST
        studio.install_version(version)


@pytest.mark.parametrize("released_program", ["0.3.0", "0.4.0", "0.5.0"], indirect=True)
def test_upgraded_network_keeps_its_stores_cache_installation_and_preload(network, released_program):
    """test_upgrade.py and test_stored_releases.py cover the data of 0.2.0."""
    studio = start_studio(network, released_program, "origin router publisher console")
    first, second = studio.publish_edited_versions(2, "--embargo")
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.run_fetch(CHANNEL)
    studio.run_fetch(second.name, "--preload")

    network.programs = dict.fromkeys(network.programs, RANKCAST)
    for daemon in [*network.origins, studio.router]:
        daemon.terminate()
        daemon.arguments[0] = str(RANKCAST)
        daemon.restart()
        wait_until(daemon.is_ready, f"{daemon.address} to be ready after its upgrade")

    studio.change_name("release", second.name)
    studio.change_name("channel", "set", CHANNEL, second.name)
    wait_until(lambda: (CHANNEL, second.name) in studio.list_names(), "the router to have the channel")
    # It reads only the generation with the index of `first`, which proves that the channel has installed it.
    assert sum(path["bytes_received"] for path in studio.run_fetch(CHANNEL)["paths"]) < 400_000
    studio.assert_installed(second)
    studio.install_version(first)

    for origin in network.origins:
        origin.terminate()
    studio.output_path = network.make_path("console") / "game"
    studio.install_version(first)
