"""Channels, embargoes and preloads, as a studio and its launcher use them."""
import datetime
import fcntl
import json
import os
import shutil
import signal
import time

import pytest

from harness import RANKCAST, Content, run_rankcast, wait_until
from harness.network import Keys, repeat_option
from harness.studio import Studio
from test_installation import publish_files

CHANNEL = "/game/stable"


@pytest.fixture
def studio(network):
    return Studio(network)


def test_preloaded_update_reveals_nothing_and_installs_at_the_release_time(studio):
    first, second = studio.publish_two_trees("--embargo")
    studio.change_name("channel", "set", "/game/next", second.name)
    assert studio.list_names() == [first.name]
    key_paths = studio.network.origins[0].store_directory.rglob("*.key")
    assert [path.stat().st_mode & 0o777 for path in key_paths] == [0o600, 0o600]
    assert "under embargo" in studio.run_fetch(second.name, expected_code=5)["error"]
    prefetch = run_rankcast("prefetch", "/game/next", "--router", studio.router.address, "--network-key",
                            studio.network.keys.network_key, "--json")
    assert json.loads(prefetch.stdout)["size_bytes"] > 7_000_000
    studio.run_fetch(first.name)
    assert studio.run_fetch("/game/next", "--preload")["size_bytes"] < 1_500_000
    studio.assert_installed(first)
    secret = (second.path / "secret-level").read_bytes()[5000:5032]
    for path in [*studio.cache_directory.rglob("*"), *studio.output_path.parent.rglob("*")]:
        stored_bytes = path.read_bytes() if path.is_file() else b""
        assert secret not in stored_bytes and b"secret-level" not in stored_bytes

    fetch = studio.start_fetch(second.name, "--wait")
    release_time = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-7)))
    release_time += datetime.timedelta(seconds=2)
    studio.change_name("release", second.name, "--at", release_time.isoformat())
    fetch.wait_for_exit()
    assert time.time() >= release_time.timestamp()
    assert json.loads(fetch.read_stdout())["slices_received"] == 0
    studio.assert_installed(second)
    assert studio.list_names() == [first.name, second.name, ("/game/next", second.name)]


def test_one_command_preloads_a_file_and_installs_it_at_its_release(studio):
    content = studio.network.create_content(1_000_000)
    studio.network.start_publish(content, "--embargo").wait_for_exit()
    fetch = studio.start_fetch(content.name, "--preload", "--wait")
    wait_until(lambda: "waiting" in fetch.read_stderr(), "the end of the preload")
    result = studio.change_name("release", content.name, "--at", "2030-01-01T00:00:00", expected_code=2)
    assert "RFC 3339" in result.stderr and not studio.output_path.exists()
    studio.change_name("release", content.name)
    fetch.wait_for_exit()
    studio.assert_installed(content)
    assert list(studio.output_path.parent.iterdir()) == [studio.output_path]


def test_preloaded_plain_file_needs_no_download(studio):
    content = studio.network.publish_content(6_000_000)
    studio.run_fetch(content.name, "--preload")
    assert not studio.output_path.exists()
    assert studio.run_fetch(content.name)["resumed_bytes"] == 6_000_000
    studio.assert_installed(content)


def test_channel_rolls_back_but_a_stale_router_cannot(studio):
    network = studio.network
    first, second = network.publish_content(300_000), network.publish_content(300_000)
    studio.change_name("channel", "set", CHANNEL, first.name)
    relay = network.start_relay(studio.router)
    stale_router = network.start_router(peers=[relay])
    studio.run_fetch(CHANNEL, router=stale_router)
    studio.assert_installed(first)
    relay.byte_limit = 0
    waiter = network.start_process(RANKCAST, "channel", "wait", CHANNEL, "--after", 1, "--via",
                                   studio.router.address, "--trust", network.keys.public_key, "--json")
    wait_until(lambda: "waiting" in waiter.read_stderr(), "the first record")
    studio.change_name("channel", "set", CHANNEL, second.name)
    waiter.wait_for_exit()
    assert json.loads(waiter.read_stdout())["name"] == second.name
    assert studio.run_fetch(CHANNEL)["channel_version"] == 2
    report = studio.run_fetch(CHANNEL, "--timeout", 3, router=stale_router, expected_code=3)
    assert "has seen version 2" in report["error"]
    studio.assert_installed(second)
    studio.change_name("channel", "set", CHANNEL, first.name)
    assert studio.run_fetch(CHANNEL)["name"] == first.name
    studio.assert_installed(first)


def test_version_keeps_its_base_until_both_are_unpublished(studio):
    first, second = studio.publish_two_trees()
    studio.network.run_unpublish(first)
    studio.run_fetch(first.name, expected_code=4)
    studio.run_fetch(second.name)
    studio.assert_installed(second)
    assert studio.list_names() == [second.name]
    studio.network.run_unpublish(second)
    for origin in studio.network.origins:
        assert not list((origin.store_directory / "content").iterdir())


def format_past_time(hours):
    return (datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(hours=hours)).isoformat()


def test_release_time_of_over_a_day_ago_is_refused(studio):
    content = studio.network.create_content(1000)
    studio.network.start_publish(content, "--embargo").wait_for_exit()
    for text in (format_past_time(hours=25), format_past_time(hours=365 * 24), "1970-01-01T00:00:00Z"):
        result = studio.change_name("release", content.name, "--at", text, expected_code=2)
        assert f"`rankcast release {content.name}` without --at" in result.stderr
        studio.run_fetch(content.name, expected_code=5)
    studio.change_name("release", content.name, "--at", format_past_time(hours=23))
    studio.run_fetch(content.name, "--wait")


def test_release_is_refused_while_a_base_is_under_embargo(studio):
    first, second = studio.publish_two_trees("--embargo")
    third, fourth = (Content(name, second.path) for name in ("/game/3", "/other/4"))
    studio.network.start_publish(third, "--base", second.name, "--embargo").wait_for_exit()
    studio.network.start_publish(fourth, "--base", third.name, "--embargo").wait_for_exit()
    for arguments in ([third.name], [third.name, "--at", format_past_time(hours=1)], [fourth.name]):
        result = studio.change_name("release", *arguments, expected_code=2)
        base_names = f"{second.name} and {third.name}" if arguments == [fourth.name] else second.name
        assert f"release {base_names} first" in result.stderr
        studio.run_fetch(arguments[0], expected_code=5)
    listing = json.loads(run_rankcast("list", "--via", studio.network.origins[0].address, "--json").stdout)
    assert [row["name"] for row in listing["publications"]] == [first.name]

    studio.change_name("release", second.name)
    studio.change_name("release", third.name)
    studio.run_fetch(third.name, "--wait")
    studio.assert_installed(third)


def test_release_is_refused_while_a_base_with_only_a_delta_is_under_embargo(studio):
    first, second = studio.publish_two_trees("--embargo")
    third = Content("/game/3", first.path)
    studio.network.start_publish(third, "--base", first.name, "--base", second.name,
                                 "--embargo").wait_for_exit()
    assert f"release {second.name} first" in studio.change_name("release", third.name, expected_code=2).stderr
    studio.network.run_unpublish(second)
    studio.change_name("release", third.name)
    studio.run_fetch(third.name, "--wait")
    studio.assert_installed(third)


def test_release_is_refused_while_the_base_of_an_unpublished_base_is_under_embargo(studio):
    network = studio.network
    versions = [network.create_content(1000, f"/game/{number}") for number in range(3)]
    for index, version in enumerate(versions):
        base_arguments = ["--base", versions[index - 1].name] if index else []
        network.start_publish(version, "--embargo", *base_arguments).wait_for_exit()
    network.run_unpublish(versions[1])
    assert "release /game/0 first" in studio.change_name("release", "/game/2", expected_code=2).stderr
    studio.change_name("release", "/game/0")
    studio.change_name("release", "/game/2")
    studio.run_fetch("/game/2", "--wait")
    studio.assert_installed(versions[2])


def test_each_publication_of_a_name_has_its_own_release_key(studio):
    network = studio.network
    first, second = studio.publish_two_trees("--embargo")
    release_keys = set()
    for arguments in (["--base", first.name], [], []):
        network.run_unpublish(second)
        network.start_publish(second, "--embargo", *arguments).wait_for_exit()
        repetition = network.start_publish(second, "--embargo", *arguments)
        repetition.wait_for_exit()
        assert "already has these files" not in repetition.read_stderr()
        [key_path] = network.origins[0].store_directory.glob("records/*.key")
        release_keys.add(key_path.read_bytes()[-64:-32])  # The key precedes the record's checksum.
    assert len(release_keys) == 3


def test_repeated_publish_restores_a_lost_release_key_without_its_base(studio):
    network = studio.network
    first, second = studio.publish_two_trees("--embargo")
    network.run_unpublish(first)
    for origin in network.origins:
        origin.kill()
    for origin in network.origins:
        for key_path in origin.store_directory.glob("*/*.key"):
            key_path.unlink()
        origin.restart()
    network.change_name("recover-history")  # A store with missing records looks restored.
    result = studio.change_name("release", second.name, expected_code=3)
    assert "no responding origin has its key" in result.stderr
    network.start_publish(second, "--base", first.name, "--embargo").wait_for_exit()
    studio.install_version(second)


def test_chain_and_rollback_need_only_deltas_until_those_are_unpublished(studio):
    """The unpublish adds no delta to `third`, because that is not the newest version."""
    first, second, third, _ = studio.publish_edited_versions(4)
    studio.install_version(first)
    assert studio.install_version(third) < 1_000_000
    listing = run_rankcast("list", f"{second.name}/.rankcast", "--via", studio.router.address, "--json")
    assert all(row["name"].endswith("/0") for row in json.loads(listing.stdout)["publications"])
    assert studio.install_version(second) < 1_000_000
    studio.network.run_unpublish(second)
    studio.router = studio.network.start_router()  # The previous one can serve its cache for another 2 s.
    assert studio.install_version(first) < 1_000_000
    assert studio.install_version(third) > 4_000_000


def test_waiting_preload_follows_its_channel_to_a_fixed_build(studio):
    first, second = studio.publish_two_trees("--embargo")
    fixed = Content("/game/fixed", shutil.copytree(second.path, studio.network.make_path("tree")))
    (fixed.path / "fix").write_bytes(os.urandom(1000))
    publish = studio.network.start_publish(fixed, "--base", second.name, "--embargo")
    publish.wait_for_exit()
    studio.run_fetch(first.name)
    studio.change_name("channel", "set", "/game/next", second.name)
    fetch = studio.start_fetch("/game/next", "--preload", "--wait")
    wait_until(lambda: "waiting" in fetch.read_stderr(), "the end of the preload")
    studio.change_name("channel", "set", "/game/next", fixed.name)
    preload_path = studio.output_path.with_suffix(".rankcast") / "preload"
    fixed_path = preload_path / f"{json.loads(publish.read_stdout())['content_id']}.version"
    wait_until(lambda: fixed_path.exists() and fixed_path.stat().st_size > 0, "the second preload")
    studio.network.run_unpublish(second)
    studio.change_name("release", fixed.name)
    fetch.wait_for_exit()
    studio.assert_installed(fixed)
    assert json.loads(fetch.read_stdout())["slices_received"] == 0 and not preload_path.exists()


def test_estimate_under_embargo_describes_the_preload_and_subtracts_an_earlier_one(studio):
    first, second = studio.publish_two_trees("--embargo")
    fixed = Content("/game/fixed", shutil.copytree(second.path, studio.network.make_path("tree")))
    (fixed.path / "fix").write_bytes(os.urandom(1000))
    studio.network.start_publish(fixed, "--base", second.name, "--embargo").wait_for_exit()
    assert 7_000_000 <= studio.run_fetch(second.name, "--estimate")["download_bytes"] < 8_600_000
    assert not list(studio.output_path.parent.glob("game*"))
    studio.install_version(first)
    for version, max_bytes in ((second, 1_300_000), (fixed, 600_000)):
        estimate = studio.run_fetch(version.name, "--estimate")
        received_bytes = studio.run_fetch(version.name, "--preload")["paths"][0]["bytes_received"]
        assert estimate["embargoed"] and estimate["disk_bytes"] > estimate["download_bytes"]
        assert 0.9 * received_bytes - 20_000 < estimate["download_bytes"] < min(received_bytes, max_bytes)
        assert studio.run_fetch(version.name, "--estimate")["download_bytes"] == 0


def test_version_inherits_the_public_base_of_its_unreleased_base(studio):
    first, second, third = studio.publish_edited_versions(3, "--embargo")
    studio.network.run_unpublish(second)
    studio.change_name("release", third.name)
    studio.install_version(first)
    assert studio.install_version(third) < 1_000_000
    assert studio.install_version(first) < 1_000_000


def test_fetch_of_a_withdrawn_name_erases_its_preload(studio):
    _, second = studio.publish_two_trees("--embargo")
    studio.run_fetch(second.name, "--preload")
    studio.network.run_unpublish(second)
    studio.run_fetch(second.name, expected_code=4)
    assert not studio.output_path.with_suffix(".rankcast").exists()


def test_released_version_moves_to_a_new_key(network):
    new_keys = Keys(network.make_path("keys"))
    new_keys.network_key = network.keys.network_key
    studio = Studio(network, "--trust", new_keys.public_key)
    _, second = studio.publish_two_trees("--embargo")
    arguments = ("--trust", network.keys.public_key)
    network.start_publish(second, *arguments, keys=new_keys).wait_for_exit(7)
    studio.change_name("release", second.name)
    network.start_publish(second, *arguments, keys=new_keys).wait_for_exit()
    network.keys = new_keys
    studio.run_fetch(second.name, router=network.start_router())
    studio.assert_installed(second)


def test_unpublish_of_a_live_target_needs_force(studio):
    first, second = studio.network.publish_content(1000), studio.network.publish_content(1000)
    studio.change_name("channel", "set", CHANNEL, first.name)
    assert CHANNEL in studio.change_name("unpublish", first.name, expected_code=7).stderr
    studio.run_fetch(CHANNEL)
    assert CHANNEL in studio.change_name("unpublish", first.name, "--force").stderr
    studio.network.start_publish(first).wait_for_exit()
    studio.run_fetch(CHANNEL, expected_code=4)
    assert studio.list_names() == sorted([first.name, second.name])
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.run_fetch(CHANNEL)
    studio.change_name("channel", "set", CHANNEL, second.name)
    assert CHANNEL not in studio.change_name("unpublish", first.name).stderr


def test_verify_ignores_a_router_that_has_missed_the_release(studio):
    network = studio.network
    content = network.create_content(1000)
    network.start_publish(content, "--embargo").wait_for_exit()
    relay = network.start_relay(studio.router)
    stale_router = network.start_router(peers=[relay])
    studio.run_fetch(content.name, "--preload", router=stale_router)
    relay.byte_limit = 0
    studio.change_name("release", content.name)
    run_rankcast("verify", content.path, content.name, *repeat_option("--via", [stale_router, studio.router]),
                 "--trust", network.keys.public_key)


def list_channel_history(studio):
    changes = json.loads(studio.change_name("channel", "history", CHANNEL, "--json").stdout)["changes"]
    return [(change["channel_version"], change["name"], change["scheduled"]) for change in changes]


def test_live_channel_switches_at_the_release_time(studio):
    first, second = studio.publish_two_trees("--embargo")
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.change_name("channel", "set", CHANNEL, second.name, "--at-release")
    assert second.name in studio.change_name("embargoes").stdout
    assert studio.list_names() == [first.name, (CHANNEL, first.name)]
    for origin in studio.network.origins:
        origin.kill()
        origin.restart()
    history = [(1, first.name, False), (2, first.name, False)]
    assert list_channel_history(studio) == [*history, (3, second.name, True)]
    waiter = studio.network.start_process(RANKCAST, "channel", "wait", CHANNEL, "--after", 2, "--via",
                                          studio.router.address, "--trust", studio.network.keys.public_key)
    release_time = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=1)
    studio.change_name("release", second.name, "--at", release_time.isoformat())
    waiter.wait_for_exit()
    assert time.time() >= release_time.timestamp()
    studio.run_fetch(CHANNEL)
    studio.assert_installed(second)
    studio.change_name("unpublish", CHANNEL)
    assert list_channel_history(studio) == [*history, (3, second.name, False), (4, None, False)]
    assert json.loads(studio.change_name("embargoes", "--json").stdout) == {"publications": []}


def test_unpublish_names_the_switch_that_it_cancels(studio):
    first, second = studio.publish_two_trees("--embargo")
    studio.change_name("channel", "set", CHANNEL, first.name)
    studio.change_name("channel", "set", CHANNEL, second.name, "--at-release")
    studio.change_name("channel", "set", "/game/next", second.name)
    warnings = studio.network.run_unpublish(second).stderr
    assert f"cancels the switch of {CHANNEL}" in warnings and "switch of /game/next" not in warnings
    assert list_channel_history(studio)[-1] == (2, first.name, False)


@pytest.mark.parametrize("arguments", [["/game/1"], ["/game/3", "--at-release"]])
def test_channel_change_names_the_switch_that_it_cancels(studio, arguments):
    first, second = studio.publish_two_trees("--embargo")
    studio.network.start_publish(Content("/game/3", first.path), "--embargo").wait_for_exit()
    for name in (first.name, second.name, second.name):
        assert "cancels" not in studio.change_name("channel", "set", "/live", name, "--at-release").stderr
    warning = studio.change_name("channel", "set", "/live", *arguments).stderr
    assert f"cancels the switch of /live to {second.name}" in warning


def test_refused_schedule_warns_of_no_cancellation(studio):
    first, second = studio.publish_two_trees("--embargo")
    network = studio.network
    network.start_publish(Content("/game/3", first.path), "--embargo").wait_for_exit()
    studio.change_name("channel", "set", CHANNEL, second.name, "--at-release")
    result = run_rankcast("channel", "set", CHANNEL, "/game/3", "--at-release", "--origin",
                          network.origins[0].address, "--key", network.keys.private_key, "--network-key",
                          network.keys.network_key, expected_code=2)
    assert "2 origins must store the switch" in result.stderr and "cancels" not in result.stderr
    assert list_channel_history(studio)[-1] == (2, second.name, True)


def test_estimate_under_embargo_has_the_space_of_the_changed_files(studio):
    """The estimate exceeds the rounded sizes by at most an eighth, and by the preload."""
    def assert_space(expected_bytes):
        estimate = studio.run_fetch("/game/2", "--estimate")
        assert expected_bytes <= estimate["disk_bytes"] - estimate["download_bytes"] < 1.14 * expected_bytes

    files = {"bin/game": bytes(4_000_000), "maps": b"m" * 8_000_000, "music": b"s" * 16_000_000}
    first = publish_files(studio.network, "/game/0", files)
    files["maps"] += b"1"
    second = publish_files(studio.network, "/game/1", files, "--base", first.name)
    files["bin/game"] += b"2"
    publish_files(studio.network, "/game/2", files, "--base", second.name, "--embargo")
    assert_space(28_000_000)
    studio.install_version(first)
    assert_space(12_000_000)
    studio.install_version(second)
    assert_space(4_000_000)


def test_verify_follows_a_channel_whose_target_is_withdrawn_meanwhile(studio):
    first, second = studio.publish_two_trees()
    studio.install_version(second)
    studio.change_name("channel", "set", "/live", second.name)
    with (studio.output_path / "data").open() as file:  # The lease blocks the hashing until this is closed.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        verify = studio.network.start_process(RANKCAST, "verify", studio.output_path, "/live", "--via",
                                              studio.router.address, "--trust",
                                              studio.network.keys.public_key)
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the hashing to start")
        studio.change_name("channel", "set", "/live", first.name)
        studio.change_name("unpublish", second.name)
    verify.wait_for_exit()
    assert f"matches {first.name}" in verify.read_stdout()
