"""Publish and fetch through real origin and router processes, with and without failures."""
import hashlib
import signal

import pytest
from harness import Content, Keys, wait_until

SEGMENT_BYTES = 8192
GENERATION_BYTES = 32 * SEGMENT_BYTES


def start_interrupted_fetch(network, routers, *arguments):
    """Returns a fetch and its relays, which have each delivered 1 MB of 12 MB and now drop everything."""
    content = network.publish_content(12_000_000)
    relays = [network.start_relay(router, byte_limit=1_000_000) for router in routers]
    fetch = network.start_fetch(content, relays, *arguments)
    wait_until(lambda: all(relay.is_blocked() for relay in relays), "data on every path")
    return fetch, relays


def test_boundary_sizes_through_two_tiers_and_two_lossy_paths(network):
    network.start_origins(4)
    parents = [network.start_router() for _ in range(2)]
    paths = [network.start_relay(network.start_router(peers=parents), loss_rate=0.05) for _ in range(2)]
    for boundary in [1, SEGMENT_BYTES, GENERATION_BYTES, 8 * GENERATION_BYTES]:
        for size_bytes in [boundary - 1, boundary, boundary + 1]:
            content = network.publish_content(size_bytes)
            report = network.fetch_content(content, paths)
            assert report["size_bytes"] == size_bytes
            assert report["sha256"] == hashlib.sha256(content.path.read_bytes()).hexdigest()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_router_killed_and_restarted_only_delays_the_fetch(network, thread_count):
    network.start_origins()
    router = network.start_router("--threads", thread_count)
    fetch, [relay] = start_interrupted_fetch(network, [router])
    router.kill()
    relay.remove_limit()
    router.restart()
    fetch.wait_for_success()


def test_parent_and_origins_killed_and_one_origin_restarted(network):
    origins = network.start_origins()
    content = network.publish_content(12_000_000)
    parent = network.start_router()
    relay = network.start_relay(parent, byte_limit=1_000_000)
    fetch = network.start_fetch(content, [network.start_router(peers=[relay])])
    wait_until(relay.is_blocked, "data from the parent")
    for daemon in [parent, *origins]:
        daemon.kill()
    relay.remove_limit()
    parent.restart()
    origins[1].restart()
    fetch.wait_for_success()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
def test_other_path_completes_the_fetch(network, signal_number):
    network.start_origins()
    routers = [network.start_router() for _ in range(2)]
    fetch, relays = start_interrupted_fetch(network, routers)
    routers[0].send_signal(signal_number)
    for relay in relays:
        relay.remove_limit()
    fetch.wait_for_success()


def test_all_paths_dead_gives_exit_code_3_and_no_output(network):
    network.start_origins()
    routers = [network.start_router() for _ in range(2)]
    fetch, relays = start_interrupted_fetch(network, routers, "--timeout", 4)
    for router in routers:
        router.kill()
    fetch.wait_for_exit(3)
    assert not fetch.output_path.exists()
    for relay in relays:
        assert f"via {relay.address}: no response" in fetch.read_stderr()


def test_workers_share_the_clients_and_one_upstream_copy(network):
    network.start_origins()
    router = network.start_router("--threads", 4)
    content = network.publish_content(16 * GENERATION_BYTES)
    for fetch in [network.start_fetch(content, [router]) for _ in range(16)]:
        fetch.wait_for_success()
    assert router.get_status()["workers"] == 4
    assert router.get_metric("rankcast_udp_bytes_total", direction="received") < 1.15 * 16 * GENERATION_BYTES


def test_disk_cache_serves_after_a_restart(network):
    network.start_origins()
    router = network.start_router("--disk-cache", network.make_path("cache"), "--disk-cache-size", "64MiB")
    content = network.publish_content(16 * GENERATION_BYTES)
    network.fetch_content(content, [router])
    wait_until(lambda: router.get_metric("rankcast_disk_cache_writes_total") == 17, "the disk writes")
    router.terminate()
    router.restart()
    network.fetch_content(content, [router])
    assert router.get_metric("rankcast_disk_cache_hits_total") >= 16


def test_router_with_a_wrong_network_key_gets_no_route(network):
    origins = network.start_origins()
    content = network.publish_content(1000)
    keys = Keys(network.make_path("keys"))
    keys.public_key = network.keys.public_key
    router = network.start_router(keys=keys)
    wait_until(lambda: "network key" in str(router.get_status()["neighbors"]), "the cause in the status")
    network.start_fetch(content, [router], "--timeout", 1).wait_for_exit(3)
    assert router.get_status()["routes"] == []
    assert origins[0].get_metric("rankcast_faces", role="router") == 0


def test_exit_codes(network):
    network.start_origins()
    paths = [network.start_router()]
    content = network.publish_content(1000)
    other_keys = Keys(network.make_path("keys"))
    network.start_fetch(content, ["127.0.0.1"]).wait_for_exit(2)
    network.start_fetch(Content("/test/missing", None), paths).wait_for_exit(4)
    network.start_fetch(content, paths, keys=other_keys).wait_for_exit(5)
    network.start_publish(network.create_content(1), keys=other_keys).wait_for_exit(5)
    network.start_publish(Content("/test/missing", network.make_path("missing"))).wait_for_exit(6)
    network.start_publish(network.create_content(1000, content.name)).wait_for_exit(7)
