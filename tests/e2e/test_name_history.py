"""A fetch follows the newest record of its name, and a change of a name needs a majority of the origins."""
import shutil

import pytest
from harness import run_rankcast, wait_until


def test_running_fetch_of_a_withdrawn_name_exits_4(network):
    network.start_origins()
    content = network.publish_content(20_000_000)
    relay = network.start_relay(network.start_router("--threads", 4))
    fetch = network.start_fetch(content, [relay], "--rate-limit", "1Mbit/s")
    wait_until(lambda: relay.downstream_bytes > 50_000, "the first slices")
    network.run_unpublish(content)
    fetch.wait_for_exit(4)
    assert not list(fetch.output_path.parent.iterdir())


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("path_syntax",
                         ["{stale} {healthy}", "{stale},{healthy}", "{stale} {healthy},backup"])
def test_router_that_missed_a_republish_does_not_override_a_healthy_one(network, path_syntax, is_warm):
    uplinks = [network.start_relay(origin) for origin in network.start_origins()]
    stale, healthy = network.start_router(peers=uplinks), network.start_router()
    old = network.publish_content(600_000)
    run_rankcast("info", old.name, "--via", stale.address)
    if is_warm:
        network.fetch_content(old, [stale])
    for uplink in uplinks:
        uplink.byte_limit = 0
    network.run_unpublish(old)
    new = network.publish_content(700_000, old.name)
    network.fetch_content(new, path_syntax.format(stale=stale.address, healthy=healthy.address).split())
    assert "may be outdated" in run_rankcast("info", old.name, "--via", stale.address).stderr


def restore_changed_files(backup_directory, directory):
    """Leaves the files that equal the backup untouched, as `rsync --archive --delete` does."""
    for path in list(directory.rglob("*")):
        if not (backup_directory / path.relative_to(directory)).exists():
            path.unlink()
    for source in backup_directory.rglob("*"):
        path = directory / source.relative_to(backup_directory)
        if source.is_file() and (not path.exists() or path.read_bytes() != source.read_bytes()):
            shutil.copy2(source, path)


def test_restored_store_does_not_vote_until_it_reaches_the_other_holder_of_a_record(network):
    first, second, third = network.start_origins(3)
    content = network.publish_content(1000)
    wait_until(lambda: third.get_metric("rankcast_origin_voting"), "the third origin to catch up")
    third.kill()
    first.kill()
    backup_directory = shutil.copytree(first.store_directory, network.make_path("backup"))
    first.restart()
    network.run_unpublish(content)
    first.kill()
    second.kill()
    restore_changed_files(backup_directory, first.store_directory)
    first.restart()
    third.restart()

    assert "majority" in network.run_unpublish(content, "--timeout", 3, expected_code=3).stderr
    run_rankcast("list", "--via", first.address, "--timeout", 3, expected_code=3)
    assert first.get_status()["voting"]["state"] == "incomplete"
    second.restart()
    wait_until(lambda: first.get_metric("rankcast_origin_voting"), "the restored origin to catch up")
    network.start_fetch(content, [first]).wait_for_exit(4)


@pytest.mark.parametrize("origins_first", [False, True])
def test_network_key_rotates_in_any_order(network, origins_first):
    origins = network.start_origins()
    router = network.start_router()
    contents = [network.publish_content(1000) for _ in range(3)]
    network.fetch_content(network.publish_content(1000), [router])
    network.keys.network_key.write_text("5a" * 32)
    for daemon, content in zip([*origins, router] if origins_first else [router, *origins], contents):
        daemon.reload_config()
        network.fetch_content(content, [router])
    network.fetch_content(network.publish_content(1000), [router])
