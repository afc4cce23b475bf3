"""The commands publish, unpublish, purge, list, info and verify, with real origins and disks."""
import hashlib
import json
import os
import shutil
import signal

import pytest
from harness import SOURCE_DIRECTORY, Content, Keys, run_rankcast, wait_until
from harness.network import repeat_option

GENERATION_BYTES = 256 * 1024


def run_publish(network, content, *arguments, expected_code=0, **options):
    """Returns the JSON report of a successful publish, or the stderr of a failed one."""
    publisher = network.start_publish(content, *arguments, **options)
    publisher.wait_for_exit(expected_code)
    return publisher.read_stderr() if expected_code else json.loads(publisher.read_stdout())


def run_on_origins(network, *arguments, **options):
    return run_rankcast(*arguments, *repeat_option("--origin", network.origins),
                        "--network-key", network.keys.network_key, **options)


def run_query(network, node, *arguments, **options):
    return run_rankcast(*arguments, "--via", node.address, "--trust", network.keys.public_key, **options)


def list_payload_files(origin):
    return list(origin.store_directory.glob("content/*.data"))


def flip_byte(path, offset):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def start_blocked_publish(network, content, byte_limit):
    """Starts a publish through relays, and returns once each relay has passed `byte_limit` and is blocked."""
    relays = [network.start_relay(origin) for origin in network.origins]
    publisher = network.start_publish(content, origins=relays)

    def block_relays():
        for origin, relay in zip(network.origins, relays):
            if any(transfer["stored_bytes"] >= byte_limit for transfer in origin.get_status()["transfers"]):
                relay.byte_limit = 0
        return all(relay.is_blocked() for relay in relays)

    wait_until(block_relays, "both uploads to reach the limit")
    return publisher, relays


def test_boundary_sizes_are_served_by_either_origin_alone(network):
    origins = network.start_origins()
    sizes = [0, 1, 8191, 8192, 8193, GENERATION_BYTES - 1, GENERATION_BYTES, GENERATION_BYTES + 1,
             256 * GENERATION_BYTES + 1]
    contents = [network.publish_content(size_bytes) for size_bytes in sizes]
    for origin in origins:
        origin.kill()
    for origin in origins:
        origin.restart()
        router = network.start_router(peers=[origin])
        for content in contents:
            network.fetch_content(content, [router])
        origin.kill()


def test_publish_list_info_and_verify_agree(network):
    origins = network.start_origins(3)
    router = network.start_router()
    content = network.create_content(700_000, "/studio/spiel ä/patch-1.2")
    report = run_publish(network, content)
    network.publish_content(10, "/tools/editor")
    assert report["sha256"] == hashlib.sha256(content.path.read_bytes()).hexdigest()
    assert [origin["confirmed"] for origin in report["origins"]] == [True] * 3

    info = json.loads(run_query(network, router, "info", content.name, "--json").stdout)
    assert (info["content_id"], info["size_bytes"], info["conflicts"]) == (report["content_id"], 700_000, [])
    assert {holder["origin"] for holder in info["holders"]} == {origin.address for origin in origins}
    assert report["sha256"] in run_query(network, origins[0], "info", content.name).stdout
    listing = json.loads(run_query(network, router, "list", "/studio", "--json").stdout)
    assert [publication["name"] for publication in listing["publications"]] == [content.name]
    assert len(run_rankcast("list", "--via", router.address).stdout.splitlines()) == 3

    run_query(network, router, "verify", content.path, f"{content.name}@{report['content_id']}")
    flip_byte(content.path, 5)
    mismatch = run_query(network, router, "verify", content.path, content.name, "--json", expected_code=7)
    assert json.loads(mismatch.stdout)["matches"] is False
    run_query(network, router, "verify", network.directory / "missing", content.name, expected_code=6)
    run_query(network, router, "info", "/unknown", expected_code=4)


def test_exit_codes_of_refused_publishes(network):
    origins = network.start_origins()
    published = network.publish_content(1000)
    run_publish(network, published)
    assert "different content" in run_publish(network, network.create_content(1000, published.name),
                                              expected_code=7)
    content = network.create_content(1000)
    run_publish(network, Content("/a/../../b", content.path), expected_code=2)
    run_publish(network, content, origins=origins[:1], expected_code=3)
    assert "not an origin" in run_publish(network, content, origins=[origins[0], network.start_router()],
                                          expected_code=3)
    os.mkfifo(network.directory / "fifo")
    for path in [network.directory / "missing", network.directory / "fifo", network.directory]:
        assert str(path) in run_publish(network, Content("/a", path), expected_code=6)

    foreign_keys = Keys(network.directory / "foreign")
    assert "--network-key" in run_publish(network, content, keys=foreign_keys, expected_code=5)
    foreign_keys.network_key = network.keys.network_key
    assert "not authorized" in run_publish(network, content, keys=foreign_keys, expected_code=5)
    run_query(network, origins[0], "info", content.name, expected_code=4)


def test_two_addresses_of_one_origin_publish_nothing(network):
    origin, _ = network.start_origins()
    content = network.create_content(1000)
    assert "same store ID" in run_publish(network, content, origins=[origin, network.start_relay(origin)],
                                          expected_code=3)
    network.start_fetch(content, [origin]).wait_for_exit(4)


def test_upload_to_one_reachable_origin_stays_invisible_until_purged(network):
    first, second = network.start_origins()
    second.kill()
    content = network.create_content(500_000)
    assert "no response" in run_publish(network, content, "--timeout", 5, expected_code=3)
    second.restart()
    network.start_fetch(content, [first]).wait_for_exit(4)

    assert content.name in run_on_origins(network, "purge", "--dry-run").stdout
    report = json.loads(run_on_origins(network, "purge", "--json").stdout)
    assert [origin["size_bytes"] for origin in report["origins"]] == [500_000, 0]
    assert not list_payload_files(first)


@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGKILL, -signal.SIGKILL), (signal.SIGINT, 1)])
def test_interrupted_publish_resumes(network, signal_number, exit_code):
    network.start_origins()
    content = network.create_content(60_000_000)
    publisher, _ = start_blocked_publish(network, content, 20_000_000)
    publisher.send_signal(signal_number)
    publisher.wait_for_exit(exit_code)
    report = run_publish(network, content)
    assert all(origin["bytes_sent"] < 55_000_000 for origin in report["origins"])
    network.fetch_content(content, [network.start_router()])


def test_source_that_changes_during_the_upload_fails(network):
    origins = network.start_origins()
    content = network.create_content(100_000_000)
    publisher, relays = start_blocked_publish(network, content, 1_000_000)
    flip_byte(content.path, 99_999_999)
    for relay in relays:
        relay.remove_limit()
    publisher.wait_for_exit(6)
    assert "changed" in publisher.read_stderr()
    network.start_fetch(content, origins).wait_for_exit(4)


def test_returning_origin_cannot_undo_an_unpublish(network):
    origins = network.start_origins(3)
    router = network.start_router()
    content = network.publish_content(500_000)
    network.fetch_content(content, [router])
    origins[2].kill()
    foreign_key = Keys(network.directory / "foreign").private_key
    run_on_origins(network, "unpublish", content.name, "--key", foreign_key, expected_code=5)
    run_on_origins(network, "unpublish", content.name, "--key", network.keys.private_key)
    assert [len(list_payload_files(origin)) for origin in origins] == [0, 0, 1]

    origins[2].restart()
    wait_until(lambda: not list_payload_files(origins[2]), "the returning origin to delete the content")
    network.start_fetch(content, [router]).wait_for_exit(4)
    run_on_origins(network, "unpublish", "/unknown", "--key", network.keys.private_key, expected_code=4)
    network.fetch_content(network.publish_content(1000, content.name), [router])


def test_scrub_repairs_bit_rot(network):
    origin, _ = network.start_origins(2, "--scrub-interval", 1)
    content = network.publish_content(2_000_000)
    [payload_path] = list_payload_files(origin)
    flip_byte(payload_path, 1_000_000)
    wait_until(lambda: origin.get_metric("rankcast_origin_repairs_total"), "a repair")
    assert payload_path.read_bytes() == content.path.read_bytes()


def test_second_origin_cannot_open_a_store_in_use(network):
    origin = network.start_origin()
    arguments = ["127.0.0.1:0" if argument == origin.address else argument
                 for argument in origin.arguments[1:]]
    assert "locked" in run_rankcast(*arguments, expected_code=6).stderr


def test_store_of_format_version_1_opens(network):
    """The fixture must never be regenerated: it stands for the stores that users already have."""
    fixture_directory = SOURCE_DIRECTORY / "tests/fixtures/store-v1"
    network.keys.public_key = fixture_directory / "publisher.pub"
    origin = network.start_origin(
        store_directory=shutil.copytree(fixture_directory / "store", network.directory / "store"))
    network.fetch_content(Content("/fixture/published", fixture_directory / "published.txt"), [origin])
    store = origin.get_status()["store"]
    assert store["id"] == "026627610f8489728e1db479226e54de"
    assert [store[f"{kind}_count"] for kind in ("publication", "uncertified_upload", "tombstone")] == [1] * 3
