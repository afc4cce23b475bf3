"""Runs the commands of the manual's guides, and follows its links."""
import json
import os
import re
import shutil

import pytest

from harness import SOURCE_DIRECTORY, run_command, run_rankcast, wait_until
from harness.guides import (LIVE_CHANNEL, NEXT_CHANNEL, Guide, open_fleet_guide, open_release_guide,
                            upgrade_fleet)

FIRST_BYTES = os.urandom(1_000_000)
NEW_BYTES = FIRST_BYTES + os.urandom(1_000_000)
FIXED_BYTES = NEW_BYTES + b"fix"


def write_build(directory, content):
    directory.mkdir(exist_ok=True)
    (directory / "game.pak").write_bytes(content)


def fetch_channel(network, router, channel, *arguments):
    run_rankcast("fetch", channel, "--via", router.address, "--trust", network.keys.public_key,
                 "--output", network.directory / "console", *arguments)
    return (network.directory / "console/game.pak").read_bytes()


@pytest.fixture
def routers(network):
    return network.start_named_routers()


@pytest.fixture
def studio(network, routers):
    """Returns the release guide after its first step, with the next build in `build`."""
    guide = open_release_guide(network, routers)
    write_build(network.directory / "build", FIRST_BYTES)
    guide.run_step("Publish the first version")
    write_build(network.directory / "build", NEW_BYTES)
    write_build(network.directory / "hd-pack", b"hd")
    return guide


def test_release_guide(network, routers, studio):
    edge = routers["edge-1"]
    assert fetch_channel(network, edge, LIVE_CHANNEL) == FIRST_BYTES
    studio.run_step("Add an expansion")
    assert "/cilverne/starfall/1.9" in studio.run_step("Preview an update")
    warm_script = studio.steps["Warm"]
    studio.run_step("Stage")
    assert "into 3 routers" in studio.run_step("Warm")
    assert fetch_channel(network, edge, NEXT_CHANNEL, "--preload") == FIRST_BYTES
    write_build(network.directory / "fixed-build", FIXED_BYTES)
    studio.run_step("Replace a staged build")
    run_command(*studio.make_command(warm_script))
    assert fetch_channel(network, edge, NEXT_CHANNEL, "--preload") == FIRST_BYTES
    studio.run_step("Go live")
    run_rankcast("channel", "wait", LIVE_CHANNEL, "--after", 2, "--via", edge.address, "--trust",
                 network.keys.public_key)
    assert [fetch_channel(network, edge, LIVE_CHANNEL) for _ in range(2)] == [FIXED_BYTES] * 2
    assert re.search(r"3 of 3 routers are warm.*\ncompleted +1 ", studio.run_step("Watch"), re.DOTALL)
    studio.run_step("Roll back")
    assert fetch_channel(network, edge, LIVE_CHANNEL) == FIRST_BYTES
    assert studio.steps == {}


def test_launcher_guide(network, routers, studio):
    guide = Guide("launcher-guide.md", network, routers)
    game_path = network.directory / "starfall/game.pak"
    assert json.loads(guide.run_step("Install").partition("\n")[0])["download_bytes"] >= len(FIRST_BYTES)
    guide.run_step("Start the game")
    assert game_path.read_bytes() == FIRST_BYTES

    write_build(network.directory / "hotfix", FIRST_BYTES + b"hotfix")
    run_command(*studio.make_command(
        'rankcast publish hotfix $old.1 "${game[@]}" --base $old "${studio[@]}"\n'
        'rankcast channel set $live $old.1 "${studio[@]}"'))
    guide.run_step("Update while the game runs")
    assert game_path.read_bytes() == FIRST_BYTES + b"hotfix"

    studio.run_step("Stage")
    preload = network.start_process(*guide.make_command(guide.steps.pop("Preload a release")))
    wait_until((network.directory / "starfall.rankcast/preload").exists, "the preload")
    studio.run_step("Go live")
    preload.wait_for_exit()
    assert game_path.read_bytes() == NEW_BYTES

    studio.run_step("Add an expansion")
    assert "starfall/textures-hd" in guide.run_step("Add and remove an expansion")
    assert game_path.read_bytes() == NEW_BYTES
    game_path.write_bytes(b"damaged")
    guide.run_step("Verify and repair")
    assert game_path.read_bytes() == NEW_BYTES
    assert guide.steps == {}


def test_fleet_guide(network, routers, studio):
    guide = open_fleet_guide(network, routers, studio)
    assert re.search(r"parent.*\nok\n$", guide.run_step("Diagnosing a slow region"), re.DOTALL)

    upgrade_fleet(network, routers, guide)
    assert "3 of 3 routers are warm" in studio.run_step("Watch")
    assert set(guide.steps) == {"Installation", "Containers"}  # These need systemd and podman.


def test_recovery_guide(network, routers, studio):
    guide = Guide("recovery-guide.md", network, routers)
    guide.values = studio.values
    guide.run_step("Revoke a stolen node")
    wait_until(lambda: routers["edge-1"].get_status()["revoked_nodes"] == ["edge-17"], "the revocation")

    for origin in network.origins:
        origin.terminate()
    for origin in network.origins:
        shutil.rmtree(origin.store_directory / "fingerprint")
        origin.restart()
    for origin in network.origins:
        wait_until(lambda: origin.get_status()["voting"]["state"] == "recovering", "the origin to wait")
    guide.run_step("Restore all origins")
    studio.run_step("Stage")
    assert fetch_channel(network, routers["edge-1"], LIVE_CHANNEL) == FIRST_BYTES
    assert guide.steps == {}


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_links_of_the_manual_have_targets():
    broken_links = []
    for path in [*SOURCE_DIRECTORY.glob("*.md"), *SOURCE_DIRECTORY.glob("docs/*.md")]:
        for file_name, anchor in re.findall(r"\]\(([^):#]*)#?([^):]*)\)", path.read_text()):
            target = path.parent / file_name if file_name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.name}: {file_name}#{anchor}")
    assert broken_links == []
