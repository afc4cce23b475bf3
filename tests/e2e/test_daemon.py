"""Configuration, reload and shutdown of the daemons, and `prefetch`."""
import json
import signal

import pytest
from harness import RANKCAST, SOURCE_DIRECTORY, Keys, run_command, run_rankcast, wait_until


def write_router_config(network, **settings):
    settings = {"admin": "127.0.0.1:0", "threads": 2, "trust": "keys/publisher.pub",
                "network-key": "keys/network.key", **settings}
    path = network.directory / "router.toml"
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return path


def start_configured_router(network, **settings):
    config_path = write_router_config(network, **settings)
    return network.start_daemon("router", "--listen", "127.0.0.1:0", "--config", config_path)


def list_neighbors(daemon):
    neighbors = daemon.get_status()["neighbors"]
    return [neighbor["address"] for neighbor in neighbors if neighbor["state"] == "usable"]


@pytest.mark.parametrize("role", ["origin", "router"])
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_example_config_starts_and_a_signal_gives_exit_code_0(network, role, signal_number):
    namespace = network.create_namespace()
    config_path = network.keys.public_key.with_name(f"{role}.toml")
    config_path.write_text((SOURCE_DIRECTORY / "deploy" / "config" / config_path.name).read_text())
    network.keys.enroll_node("identity", role)
    arguments = ["--store", network.make_path("store")] if role == "origin" else []
    daemon = network.start_daemon(role, "--config", config_path, *arguments, namespace=namespace)
    assert daemon.address == "[::]:6363"
    daemon.send_signal(signal_number)
    daemon.wait_for_exit()


@pytest.mark.parametrize("settings, arguments, expected_message", [
    ({}, [], "--listen is required"),
    ({"listen": "127.0.0.1"}, [], "router.toml:5: listen: invalid address"),
    ({"peers": []}, [], "router.toml:5: peers: unknown key"),
    ({"trust": "keys/network.key"}, ["--listen", "127.0.0.1:0"], "router.toml:3: trust: "),
    ({}, ["--listen", "127.0.0.1:0", "--cache-size", "8G"], '--cache-size: the size "8G" is ambiguous'),
    ({}, ["--listen", "127.0.0.1:0", "--listen", "127.0.0.1:0"], "--listen: "),
    ({}, ["--answer-policy", "full-rank-only"], "not expected"),
])
def test_invalid_configuration_gives_exit_code_2(network, settings, arguments, expected_message):
    config_path = write_router_config(network, **settings)
    result = run_rankcast("router", "--config", config_path, *arguments, expected_code=2)
    assert expected_message in result.stderr


def test_second_router_cannot_take_the_ports_of_the_first(network):
    router = start_configured_router(network)
    for arguments in [[router.address], ["127.0.0.1:0", "--admin", router.admin_address]]:
        result = run_rankcast("router", "--config", write_router_config(network), "--listen", *arguments,
                              expected_code=6)
        assert "Address already in use" in result.stderr
        assert result.stdout == ""


@pytest.mark.parametrize("key", ["listen", "admin"])
@pytest.mark.parametrize("address, expected_code", [("192.0.2.1:6363", 6), ("router.invalid:6363", 3)])
def test_address_that_can_appear_later_is_not_a_configuration_error(network, key, address, expected_code):
    config_path = write_router_config(network, **{"listen": "127.0.0.1:0", key: address})
    result = run_command(*network.create_namespace().command_prefix, RANKCAST, "router", "--config",
                         config_path, expected_code=expected_code)
    assert address.partition(":")[0] in result.stderr


def test_origin_can_list_itself_as_a_peer(network):
    origin, _ = network.start_origins()
    origin.terminate()
    origin.arguments += ["--peer", origin.address]
    origin.restart()
    network.fetch_content(network.publish_content(1000), [network.start_router(peers=[origin])])


@pytest.mark.parametrize("listen_host, peer_host, expected_warning_count", [
    ("127.0.0.1", "192.0.2.1", 1), ("[::1]", "[2001:db8::1]", 1),
    ("127.0.0.1", "127.0.0.2", 0), ("0.0.0.0", "192.0.2.1", 0),
])
def test_loopback_listen_address_with_a_remote_peer_gives_a_warning(network, listen_host, peer_host,
                                                                    expected_warning_count):
    namespace = network.create_namespace()
    router = network.start_router("--peer", f"{peer_host}:6363", listen=f"{listen_host}:0",
                                  namespace=namespace)
    status_command = [*namespace.command_prefix, RANKCAST, "status", router.admin_address]
    wait_until(lambda: peer_host in run_command(*status_command).stdout, "the peer in the status")
    assert router.read_stderr().count("--listen has the loopback address") == expected_warning_count


def test_reload_replaces_peers_without_ending_a_fetch(network):
    first_origin, second_origin = network.start_origins()
    content = network.publish_content(8_000_000)
    relay = network.start_relay(first_origin, byte_limit=1_000_000)
    router = start_configured_router(network, peer=[relay.address])
    fetch = network.start_fetch(content, [router])
    wait_until(relay.is_blocked, "data from the first origin")
    write_router_config(network, peer=[second_origin.address], threads=3)
    assert "threads takes effect after a restart" in router.reload_config()
    fetch.wait_for_success()
    assert list_neighbors(router) == [second_origin.address]
    assert router.get_metric("rankcast_sessions_started_total") == 3


def test_invalid_reload_keeps_the_previous_configuration(network):
    origin, _ = network.start_origins()
    router = start_configured_router(network, peer=[origin.address])
    write_router_config(network, peer=[], trust="missing.pub")
    assert "router.toml:3: trust: cannot open" in router.reload_config()
    assert router.get_metric("rankcast_config_last_reload_successful") == 0
    network.fetch_content(network.publish_content(1000), [router])


def test_reload_adds_and_removes_trusted_prefixes(network):
    origin, _ = network.start_origins()
    game, tool = (network.publish_content(1000, name) for name in ["/games/a", "/tools/a"])
    router = start_configured_router(network, peer=[origin.address], trust="keys/publisher.pub=/games")
    network.fetch_content(game, [router])
    network.start_fetch(tool, [router]).wait_for_exit(5)
    write_router_config(network, peer=[origin.address], trust="keys/publisher.pub=/tools")
    router.reload_config()
    network.fetch_content(tool, [router])
    network.start_fetch(game, [router]).wait_for_exit(5)


def test_network_key_rotates_during_a_fetch(network):
    origins = network.start_origins()
    content = network.publish_content(4_000_000)
    relay = network.start_relay(origins[0], byte_limit=1_000_000)
    router = network.start_router("--threads", 2, peers=[relay])
    fetch = network.start_fetch(content, [router])
    wait_until(relay.is_blocked, "data from the origin")
    Keys(network.make_path("keys")).network_key.replace(network.keys.network_key)
    for daemon in [*origins, router]:
        daemon.reload_config()
    relay.remove_limit()
    fetch.wait_for_success()

    network.fetch_content(content, [network.start_router(peers=[router])])
    network.fetch_content(network.publish_content(1000), [router])
    for origin in origins:
        origin.terminate()
    origins[0].restart()
    network.fetch_content(content, [network.start_router(peers=origins[:1])])


def test_sigterm_closes_the_faces_of_every_worker(network):
    namespace = network.create_namespace()
    network.start_origins(namespace=namespace)
    content = network.publish_content(4_000_000, namespace=namespace)
    router = network.start_router("--threads", 4, listen="127.0.0.1:6363", namespace=namespace)
    capture = network.start_capture(namespace, "lo")
    sources = {f"127.0.1.{number}" for number in range(1, 9)}
    for source in sources:
        network.start_fetch(content, [f"{router.address},source={source}"], "--rate-limit", "200kbit/s",
                            namespace=namespace)

    def list_destinations(field_name):
        return {address for [[address]] in capture.read_fields("ip.dst", display_filter=field_name)}

    wait_until(lambda: sources <= list_destinations("rankcast.payload"), "Data for every client")
    router.terminate()
    wait_until(lambda: sources <= list_destinations("rankcast.close"), "a close packet for every client")


def test_prefetch_needs_the_network_key_and_warms_the_cache(network):
    network.start_origins()
    router = network.start_router("--threads", 2)
    content = network.publish_content(5_000_000)
    arguments = ["prefetch", content.name, "--router", router.address, "--json", "--network-key"]
    run_rankcast(*arguments, Keys(network.make_path("keys")).network_key, expected_code=5)
    assert router.get_metric("rankcast_cache_generations") == 0
    assert json.loads(run_rankcast(*arguments, network.keys.network_key).stdout)["size_bytes"] == 5_000_000
    network.fetch_content(content, [router])
    assert router.get_metric("rankcast_cache_misses_total") == 0


def test_check_reads_the_configuration_of_a_running_daemon_and_changes_nothing(network):
    origin = network.start_origin()
    assert "the configuration of the origin is valid" in run_rankcast(*origin.arguments[1:], "--check").stdout
    cache_directory = network.make_path("cache")
    arguments = ["router", "--check", "--network-key", network.keys.network_key, "--listen", "192.0.2.1:6363",
                 "--disk-cache-size", "2 gb"]
    trust_arguments = ["--trust", network.keys.public_key]
    result = run_rankcast(*arguments, *trust_arguments, "--disk-cache", cache_directory / "nested")
    assert "2.0 GB" in result.stdout and "warning: listen: cannot bind" in result.stderr
    assert not cache_directory.exists()
    run_rankcast(*arguments, *trust_arguments, "--disk-cache", network.keys.public_key, expected_code=6)
    root_key_path = network.make_path("network.pub")
    root_key_path.write_text(run_rankcast("export-key", "--network-key", network.keys.network_key).stdout)
    result = run_rankcast(*arguments, "--trust", root_key_path, "--disk-cache", cache_directory,
                          expected_code=2)
    assert "only the network's key" in result.stderr
